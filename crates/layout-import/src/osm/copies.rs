//! Reconciles the copies of an element. Merged extracts and Overpass exports repeat elements.

use vumara_layout::LayoutError;

/// One occurrence of a node or way in the file.
pub(super) struct ElementCopy<T> {
    pub id: i64,
    /// Files without metadata have none, or one below 1.
    pub version: Option<i32>,
    pub has_tags: bool,
    /// `None` if this copy is deleted.
    pub content: Option<T>,
}

impl<T> ElementCopy<T> {
    fn get_version(&self) -> Option<i32> {
        self.version.filter(|&version| version > 0)
    }
}

/// Returns the content of each element that is not deleted, by ascending id. An untagged copy with
/// the geometry of a tagged one and no other version adds nothing. Any other difference is refused,
/// because the file then mixes maps of several dates. `kind` names the element in that error.
pub(super) fn reconcile_copies<T: PartialEq>(
    kind: &str,
    mut copies: Vec<ElementCopy<T>>,
    has_equal_geometry: impl Fn(&T, &T) -> bool,
) -> Result<Vec<(i64, T)>, LayoutError> {
    copies.sort_by_key(|copy| (copy.id, !copy.has_tags, copy.version));
    for group in copies.chunk_by(|left, right| left.id == right.id) {
        let first = &group[0];
        let is_skeleton = |copy: &ElementCopy<T>| {
            let contents = first.content.as_ref().zip(copy.content.as_ref());
            !copy.has_tags
                && (copy.get_version()).is_none_or(|it| Some(it) == first.get_version())
                && contents.is_some_and(|(left, right)| has_equal_geometry(left, right))
        };
        let mut other_copies = group[1..].iter();
        if let Some(other) = other_copies.find(|it| it.content != first.content && !is_skeleton(it))
        {
            let advice = match first.get_version().zip(other.get_version()) {
                Some((left, right)) if left != right => "keep the newest with `osmium time-filter`",
                _ => "no version number orders them, so merge only extracts of one date",
            };
            let reason = format!("occurs in several versions; {advice}");
            return Err(LayoutError::new(kind, first.id, reason));
        }
    }
    copies.dedup_by_key(|copy| copy.id);
    let elements = (copies.into_iter()).filter_map(|copy| Some((copy.id, copy.content?)));
    Ok(elements.collect())
}
