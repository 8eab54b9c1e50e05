//! Fork and join for the steps of a large tick. No result depends on the number of threads.

/// Returns `transform` of each of `items`, in order. With `is_parallel`, each item but the first
/// gets a thread.
pub(crate) fn map_items<T: Send, R: Send>(
    is_parallel: bool,
    items: impl IntoIterator<Item = T>,
    transform: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    let (mut items, transform) = (items.into_iter(), &transform);
    if !is_parallel {
        return items.map(transform).collect();
    }
    std::thread::scope(|scope| {
        let first = items.next();
        let threads: Vec<_> = (items.map(|item| scope.spawn(move || transform(item)))).collect();
        let others = threads.into_iter().map(join_thread);
        first.map(transform).into_iter().chain(others).collect()
    })
}

/// Runs `side_task` on this thread, and returns the result of `main_task`, which with `is_parallel`
/// runs on another thread meanwhile.
pub(crate) fn join_tasks<R: Send>(
    is_parallel: bool,
    side_task: impl FnOnce(),
    main_task: impl FnOnce() -> R + Send,
) -> R {
    if !is_parallel {
        side_task();
        return main_task();
    }
    std::thread::scope(|scope| {
        let thread = scope.spawn(main_task);
        side_task();
        join_thread(thread)
    })
}

fn join_thread<R>(thread: std::thread::ScopedJoinHandle<'_, R>) -> R {
    (thread.join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
