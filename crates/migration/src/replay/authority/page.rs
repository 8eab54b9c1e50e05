//! The pages of queries.

pub const PAGE_LENGTH: usize = 32;

pub fn build_page<Key, Item, Entry>(
    items: impl IntoIterator<Item = (Key, Item)>,
    mut describe_item: impl FnMut(Key, Item) -> Entry,
) -> (Vec<Entry>, Option<Key>) {
    let mut items = items.into_iter();
    let page = items.by_ref().take(PAGE_LENGTH);
    let entries = page.map(|(key, item)| describe_item(key, item)).collect();
    (entries, items.next().map(|(key, _)| key))
}
