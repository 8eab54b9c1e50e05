//! Storage behaviour across pages, which small layouts do not reach.

use vumara_authority::BlockId;

use super::{GroupedRelation, UniqueRelation, group_distinct};

#[test]
fn upsert_all_stores_each_tuple_under_its_own_key() {
    let keys = [0, 1, 511, 512, 513, 1_024, 5_000, 5_001];
    let mut relation = UniqueRelation::<_, _, 512>::default();
    relation.upsert_all(keys.into_iter().map(|key| (BlockId(key), key)));
    assert_eq!(relation.pages.len(), 10);
    for key in (0..6_000).chain([u32::MAX]) {
        let expected = keys.contains(&key).then_some(&key);
        assert_eq!(relation.get(BlockId(key)), expected, "key={key}");
    }
}

#[test]
fn clone_is_isolated_from_later_writes() {
    let (first_key, second_key) = (BlockId(3), BlockId(2_000));
    let mut relation = GroupedRelation::default();
    relation.replace_group(first_key, &[1, 3]);
    relation.insert(second_key, 7);
    let clone = relation.clone();

    relation.insert(first_key, 2);
    relation.delete(first_key, &3);
    relation.delete(second_key, &7);

    assert_eq!(relation.select(first_key), [1, 2]);
    assert!(relation.select(second_key).is_empty());
    assert_eq!(clone.select(first_key), [1, 3]);
    assert_eq!(clone.select(second_key), [7]);
}

#[test]
fn deletes_leave_no_empty_group_and_allocate_no_page() {
    let mut relation = GroupedRelation::default();
    relation.insert(BlockId(0), 1);
    relation.delete(BlockId(0), &1);
    relation.delete_group(BlockId(100_000));
    assert!(relation.groups.get(BlockId(0)).is_none());
    assert_eq!(relation.groups.pages.len(), 1);
}

#[test]
fn get_mut_copies_a_shared_page_and_allocates_none_for_an_absent_key() {
    let mut relation = UniqueRelation::<_, _>::default();
    relation.upsert(BlockId(600), 1);
    let clone = relation.clone();
    *relation.get_mut(BlockId(600)).unwrap() = 2;
    assert_eq!(relation.get(BlockId(600)), Some(&2));
    assert_eq!(clone.get(BlockId(600)), Some(&1));
    assert_eq!(relation.get_mut(BlockId(100_000)), None);
    assert_eq!(relation.pages.len(), 2);
}

#[test]
fn group_distinct_sorts_and_deduplicates_each_group() {
    let groups = group_distinct([(2, 9), (1, 9), (2, 4), (2, 9)].into_iter());
    assert_eq!(Vec::from_iter(groups), [(1, vec![9]), (2, vec![4, 9])]);
}
