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
        let others = threads
            .into_iter()
            .map(|thread| (thread.join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
        first.map(transform).into_iter().chain(others).collect()
    })
}
