//! The successions of a layout change: what the positions propose, and what the user states.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use vumara_config::{Visibility, read_toml};
use vumara_layout::{
    Ambiguity, BlockId, Layout, LayoutChange, RemovedTrack, Succession, TrackComparison,
    escape_invisible, normalize_name,
};

/// The file of `--successors`. Keys are names before the change, and all other names are those after it.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Statements {
    /// Blocks whose successors have all their track.
    replaced: BTreeMap<String, Vec<String>>,
    /// Blocks whose successors, if they have any, have only a part of their track.
    removed: BTreeMap<String, Vec<String>>,
    /// Pairs of blocks that are separate track, although they are drawn on each other.
    separate: Vec<[String; 2]>,
}

impl Statements {
    pub fn load(path: Option<&Path>) -> Result<Self> {
        let statements = path.map(|path| read_toml(path, Visibility::Public));
        Ok(statements.transpose()?.unwrap_or_default())
    }

    /// Returns the change from `current` to `target`, with only the stated successions.
    fn compute_change(
        &self,
        current: &Layout,
        target: &Layout,
    ) -> Result<(LayoutChange, BTreeMap<BlockId, BlockId>)> {
        let mut stated = BTreeMap::new();
        for (table, is_complete) in [(&self.replaced, true), (&self.removed, false)] {
            for (name, successors) in table {
                let block = (current.find_block(name))
                    .with_context(|| format!("--successors: the cluster has no block {name:?}"))?;
                let earlier = stated.insert(block, (successors, is_complete));
                ensure!(
                    earlier.is_none(),
                    "--successors: block {name:?} is listed twice"
                );
            }
        }
        let live_blocks = stated.keys().copied().filter(|&it| !current.is_retired(it));
        let retired_blocks = match has_other_projection(current, target) {
            true => current.iter_live_blocks().collect(),
            false => live_blocks.collect(),
        };
        let (mut change, blocks) = current.compute_change_retiring(target, &retired_blocks);
        let new_blocks = (current.block_count()..).map(BlockId);
        let added_blocks = BTreeMap::from_iter(
            change
                .added_blocks
                .iter()
                .map(|it| &it.name)
                .zip(new_blocks),
        );
        let find_block = |name: &String| {
            let kept_block = current
                .find_block(name)
                .filter(|it| !change.retired_blocks.contains(it));
            (added_blocks
                .get(&normalize_name(name).into_owned())
                .copied()
                .or(kept_block))
            .with_context(|| format!("--successors: the new layout has no block {name:?}"))
        };
        for (retired, (names, is_complete)) in stated {
            let successors = names
                .iter()
                .map(find_block)
                .collect::<Result<BTreeSet<_>>>()?;
            let successors = Vec::from_iter(successors);
            change.successions.push(Succession {
                retired,
                successors,
                is_complete,
            });
        }
        for [first, second] in &self.separate {
            let (first, second) = (find_block(first)?, find_block(second)?);
            (change.separate_blocks).insert((first.max(second), first.min(second)));
        }
        (change.separate_blocks).retain(|&(added, _)| !current.contains_block(added));
        Ok((change, blocks))
    }
}

/// Equal positions then prove nothing, because the origin may have moved with a track.
fn has_other_projection(current: &Layout, target: &Layout) -> bool {
    target.has_origin() && !current.has_origin()
}

/// Returns the change from `current` to the aligned `target`, with the stated successions and those
/// that the positions determine. [`Review::check_completeness`] reports the others.
pub fn prepare_difference(
    current: &Layout,
    target: &Layout,
    removed: &RemovedTrack,
    statements: &Statements,
) -> Result<LayoutChange> {
    let (mut change, blocks) = statements.compute_change(current, target)?;
    let added_blocks = blocks.iter().filter(|it| !current.contains_block(*it.1));
    target.check_new_blocks(added_blocks.map(|it| *it.0))?;
    let mut review = Review::new(current, &change, removed)?;
    let renamed = blocks
        .iter()
        .map(|(&it, &own)| (target.block_name(it), review.get_name(own)));
    let renamed = Vec::from_iter(renamed.filter(|(name, own_name)| name != own_name));
    if let Some((name, own_name)) = renamed.first() {
        print_diagnostic!(
            "note: unchanged track keeps its names, so block_count={} have another name than in the \
             file, such as {own_name:?} for {name:?}",
            renamed.len()
        );
    }
    if has_other_projection(current, target) {
        let mut blocks = current.iter_live_blocks().chain(removed.iter_blocks());
        if let Some(block) = blocks.find(|&it| !review.is_stated(it)) {
            bail!(
                "the cluster's layout records no origin, so its positions cannot be compared with an \
                 import's. Import the unedited source of the cluster's current layout again and pass it \
                 as --origin-from, or state the successors of every block with --successors, which lacks {}",
                review.format_name(block)
            );
        }
        return Ok(change);
    }
    let proposals = std::mem::take(&mut review.comparison.successions)
        .into_values()
        .flatten();
    let proposals = Vec::from_iter(proposals.filter(|it| !review.is_stated(it.retired)));
    change.successions.extend(proposals);
    change.successions.sort_unstable_by_key(|it| it.retired);
    Ok(change)
}

/// Quotes `name`, and adds the `former_name` of a removed block.
pub fn format_block_name(name: &str, former_name: Option<&str>) -> String {
    match former_name {
        Some(former_name) => format!("{name:?} (formerly {former_name:?})"),
        None => format!("{name:?}"),
    }
}

/// A layout change beside what its positions show.
pub struct Review<'a> {
    current: &'a Layout,
    change: &'a LayoutChange,
    removed: &'a RemovedTrack,
    comparison: TrackComparison,
}

impl<'a> Review<'a> {
    pub fn new(
        current: &'a Layout,
        change: &'a LayoutChange,
        removed: &'a RemovedTrack,
    ) -> Result<Self> {
        let comparison = TrackComparison::new(current, change, removed)?;
        Ok(Self {
            current,
            change,
            removed,
            comparison,
        })
    }

    fn is_stated(&self, block: BlockId) -> bool {
        (self
            .change
            .successions
            .binary_search_by_key(&block, |it| it.retired))
        .is_ok()
    }

    fn get_name(&self, block: BlockId) -> &'a str {
        match block.0.checked_sub(self.current.block_count()) {
            Some(index) => &self.change.added_blocks[index as usize].name,
            None => self.current.block_name(block),
        }
    }

    pub fn format_name(&self, block: BlockId) -> String {
        format_block_name(self.get_name(block), self.removed.find_name(block))
    }

    fn join_names(&self, blocks: &[BlockId]) -> String {
        Vec::from_iter(blocks.iter().map(|&it| self.format_name(it))).join(", ")
    }

    /// Fails if the change says nothing about track that may move, return or be duplicated.
    /// Also fails if it has a succession for a block that no restriction can cover any longer.
    pub fn check_completeness(&self) -> Result<()> {
        let blocks = self.change.successions.iter().map(|it| it.retired);
        for block in blocks.filter(|&it| self.current.contains_block(it)) {
            ensure!(
                !self.current.is_retired(block) || self.removed.find_name(block).is_some(),
                "{} has been replaced completely, so state the successors of its replacements instead",
                self.format_name(block)
            );
        }
        let unstated = (self.comparison.successions.iter()).filter(|it| !self.is_stated(*it.0));
        let mut lines = Vec::from_iter(unstated.map(|(&block, result)| {
            format!(
                "  {} {}",
                self.format_name(block),
                self.describe_result(result)
            )
        }));
        let duplicates = (self.comparison.duplicates).difference(&self.change.separate_blocks);
        lines.extend(duplicates.map(|&(added, other)| {
            let [added, other] = [added, other].map(|it| self.format_name(it));
            format!("  {added} is new track that lies on the track of {other}")
        }));
        ensure!(
            lines.is_empty(),
            "the positions leave unclear which blocks are the same track:\n{}\nCorrect the layout, or \
             pass `change prepare` a TOML file as --successors, with the entries that apply:\n  \
             separate = [[\"NEW\", \"OTHER\"]]  # different track at equal positions\n  \
             replaced.\"OLD\" = [\"NEW\", ...]  # these have all track of OLD\n  \
             removed.\"OLD\" = []             # its track is gone, except what listed blocks have",
            Vec::from_iter(lines.iter().map(|line| escape_invisible(line))).join("\n")
        );
        Ok(())
    }

    fn describe_succession(&self, succession: &Succession) -> String {
        match (
            self.join_names(&succession.successors),
            succession.is_complete,
        ) {
            (names, true) => format!("is replaced by {names}"),
            (names, false) if names.is_empty() => "is removed".into(),
            (names, false) => format!("is partly removed, and partly replaced by {names}"),
        }
    }

    fn describe_result(&self, result: &Result<Succession, Ambiguity>) -> String {
        match result {
            Ok(succession) => self.describe_succession(succession),
            Err(Ambiguity::Moved(blocks)) => {
                format!("may have moved to {}", self.join_names(blocks))
            }
            Err(Ambiguity::Inconsistent(blocks)) => format!(
                "lies under {}, but they overlap each other, differ from it in length or connections, \
                 or are drawn at under half their length",
                self.join_names(blocks)
            ),
            Err(Ambiguity::NameReused(_)) => "passes its name to other track".into(),
        }
    }

    /// Returns the blocks whose missing track the change may add elsewhere, without their restrictions.
    pub fn list_unconfirmed_removals(&self) -> BTreeSet<BlockId> {
        let is_confirmed = |succession: &Succession| {
            let result = self.comparison.successions.get(&succession.retired);
            matches!(result, Some(Ok(proposal)) if proposal == succession)
        };
        let successions = self.change.successions.iter();
        (successions.filter(|it| !it.is_complete && !is_confirmed(it)))
            .map(|it| it.retired)
            .collect()
    }

    /// Lists the successions and separate blocks for the dispatchers, and marks what rests on a statement.
    pub fn list_lines(&self, next: &Layout) -> Vec<String> {
        let mut lines = Vec::new();
        for succession in &self.change.successions {
            let name = self.format_name(succession.retired);
            let names = self.join_names(&succession.successors);
            let stays_removed = names.is_empty() && self.current.is_retired(succession.retired);
            lines.push(match (succession.is_complete, names.is_empty()) {
                _ if stays_removed => format!("  the removed track of {name} stays removed: no added block has it"),
                (true, _) => format!("  the restrictions of {name} extend to {names}"),
                (false, false) => format!("  the restrictions of {name} extend to {names}; the rest of its track is removed"),
                (false, true) => format!("  the track of {name} is removed, and has no successor"),
            });
            match self.comparison.successions.get(&succession.retired) {
                Some(Ok(proposal)) if proposal == succession => {}
                None if stays_removed => {}
                result => {
                    let text =
                        result.map_or("does not return".into(), |it| self.describe_result(it));
                    lines.push(format!(
                        "! check this statement: by the positions, {name} {text}"
                    ));
                }
            }
        }
        for block in next.blocks().skip(self.current.block_count() as usize) {
            let name = next.block_name(block);
            if self.current.find_block(name).is_none() && self.removed.is_name_reused(next, block) {
                lines.push(format!(
                    "! check this name: {name:?} used to be a block elsewhere"
                ));
            }
        }
        for &(added, other) in &self.change.separate_blocks {
            let [added, other] = [added, other].map(|it| self.format_name(it));
            lines.push(format!(
                "! check this statement: {added} and {other} are separate track"
            ));
        }
        lines
    }
}
