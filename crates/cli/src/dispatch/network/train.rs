//! Stops or removes a train in one area of a network.

use anyhow::{Context, Result};
use vumara_authority::{
    Command, CommandReply, RestrictionDetails, RestrictionId, RestrictionKind, TrainId, TrainStatus,
};
use vumara_client::AreaStatus;

use super::NetworkOrder;
use super::area::{AreaConsole, AreaTask};
use super::report::TrainLocation;
use crate::console::describe_owner;
use crate::dispatch::action::{Action, RestrictionOptions};

/// The reason of the stop that a guest imposes in place of a removal.
const REMOVAL_REASON: &str = "Removal in a neighbouring area";

impl AreaTask<'_> {
    /// Stops a train that may yet enter this area, if a guest's `begin-removal` has found it absent.
    pub fn bar_entry(&mut self, order: &NetworkOrder<'_>, train: TrainId) -> Result<()> {
        if self.report.status != AreaStatus::NotConcerned {
            return Ok(());
        }
        let mut console = self.open_console(order)?;
        console.stop_as_guest(train)?;
        if console.is_holder() {
            console.note_missing_step(
                &order.action,
                train,
                &format!("`begin-removal {}`", train.0),
            );
        }
        Ok(())
    }
}

impl AreaConsole<'_, '_> {
    /// The query follows the stop, from which on the train gets no further block here.
    pub fn stop_train(&mut self, action: &Action, train: u32) {
        self.execute_action(action);
        self.update_location(TrainId(train));
    }

    /// Reads the location again after a command that has a reply.
    fn update_location(&mut self, train: TrainId) {
        if self.report.status < AreaStatus::NotSent
            && let Err(error) = self.read_location(train)
        {
            self.report.notes.push(format!("{error:#}"));
        }
    }

    /// Leaves the location absent if the area has no such train.
    fn read_location(&mut self, train: TrainId) -> Result<()> {
        self.report.location = None;
        self.report.location = self.fetch_location(train)?;
        Ok(())
    }

    /// Returns `None` if the area has no such train.
    pub fn fetch_location(&mut self, train: TrainId) -> Result<Option<TrainLocation>> {
        let console = &mut self.session.console;
        let mut read = || {
            let holding = console.client.read_train_holding(train, console.timeout)?;
            self.known.update_layout(console)?;
            anyhow::Ok(holding)
        };
        let holding =
            read().with_context(|| format!("cannot read what train={} holds", train.0))?;
        let create_location = |((details, is_confirmed), layout)| TrainLocation {
            details,
            layout,
            is_confirmed,
        };
        Ok(holding.zip(self.known.clone_layout()).map(create_location))
    }

    fn is_holder(&self) -> bool {
        (self.report.location.as_ref()).is_some_and(|it| !it.details.record.path.is_empty())
    }

    /// Executes `begin-removal`, `complete-removal` or `reinstate`, unless the area is past that step.
    pub fn advance_removal(&mut self, action: &Action) -> Result<()> {
        let train = match action {
            Action::BeginRemoval(train) => train.to_id(),
            Action::CompleteRemoval(it) | Action::Reinstate(it) => it.train.to_id(),
            _ => unreachable!("the caller has matched the action"),
        };
        self.read_location(train)?;
        let Some(TrainLocation { details, .. }) = &self.report.location else {
            self.execute_action(action);
            return Ok(());
        };
        let is_holder = self.is_holder();
        let is_present = is_holder || !details.awaited_blocks.is_empty();
        let (area, index) = (&self.report.entry.name, train.0);
        let is_addressed = action.get_serials().iter().all(|it| it.applies_to(area));
        let steps = match (action, details.record.status) {
            (Action::BeginRemoval(_), TrainStatus::Active) => format!("`begin-removal {index}`"),
            (Action::CompleteRemoval(_), TrainStatus::Active) if is_holder => {
                format!("`begin-removal {index}`, and then `complete-removal {index}`")
            }
            (Action::CompleteRemoval(_), TrainStatus::Removing { .. }) => {
                format!("`complete-removal {index}`")
            }
            (Action::Reinstate(_), TrainStatus::Active) => return self.note_stops(train),
            (Action::Reinstate(_), _) => format!("`reinstate {index}`"),
            (_, TrainStatus::Active) => return Ok(()),
            (_, status) => {
                let state = match status {
                    TrainStatus::Removed => "removed",
                    _ => "being removed",
                };
                self.report.status = AreaStatus::Applied;
                (self.report.notes).push(format!("Train {index} is already {state} here."));
                return Ok(());
            }
        };
        if is_addressed && !self.report.is_guest {
            self.execute_action(action);
        }
        let is_beginning = matches!(action, Action::BeginRemoval(_));
        if is_addressed && !self.report.is_guest {
            match action {
                Action::BeginRemoval(_) => self.update_location(train),
                Action::Reinstate(_) => _ = self.note_stops(train),
                _ => {}
            }
            return Ok(());
        }
        self.report.status = AreaStatus::NotConcerned;
        if is_beginning && is_present {
            self.stop_as_guest(train)?;
        }
        if is_holder || self.is_holder() || !is_beginning {
            self.note_missing_step(action, train, &steps);
        }
        Ok(())
    }

    fn note_missing_step(&mut self, action: &Action, train: TrainId, steps: &str) {
        self.report.status = self.report.status.max(AreaStatus::NotAuthorized);
        let state = match action {
            Action::Reinstate(_) => "stays removed",
            _ => "is NOT REMOVED, and keeps its blocks,",
        };
        self.report.notes.push(format!(
            "Train {} {state} here until two dispatchers of this area run {steps}.",
            train.0
        ));
    }

    /// The second dispatcher of a removal, or a repetition, adds no further stop.
    fn stop_as_guest(&mut self, train: TrainId) -> Result<()> {
        let stops = self.list_stops(train)?;
        if let Some(stop) = stops.iter().find(|it| it.reason == REMOVAL_REASON) {
            self.report.status = AreaStatus::Applied;
            let note = self.describe_stop(train, stop);
            self.report.notes.push(note);
            self.update_location(train);
            return Ok(());
        }
        let options = RestrictionOptions {
            reason: Some(REMOVAL_REASON.into()),
            ..RestrictionOptions::default()
        };
        let train = train.0;
        self.stop_train(&Action::StopTrain { train, options }, train);
        Ok(())
    }

    /// A reinstatement lifts no stop, so it names those that remain.
    fn note_stops(&mut self, train: TrainId) -> Result<()> {
        for stop in self.list_stops(train)? {
            let note = self.describe_stop(train, &stop);
            self.report.notes.push(note);
        }
        Ok(())
    }

    fn describe_stop(&self, train: TrainId, stop: &RestrictionDetails) -> String {
        format!(
            "Train {} is stopped here by {}. To lift: vumara dispatch lift {} --serial {}:{}",
            train.0,
            describe_owner(stop.summary.owner),
            stop.summary.id.0,
            self.report.entry.name,
            stop.serial
        )
    }

    fn list_stops(&mut self, train: TrainId) -> Result<Vec<RestrictionDetails>> {
        let (mut stops, mut next) = (Vec::new(), Some(RestrictionId(0)));
        while let Some(first_id) = next.take() {
            let query = Command::ListRestrictionDetails { first_id };
            if let CommandReply::RestrictionDetails { entries, next_id } =
                self.session.send_query(&query)?
            {
                let kind = RestrictionKind::StopTrain { train };
                stops.extend(entries.into_iter().filter(|it| it.summary.kind == kind));
                next = next_id;
            }
        }
        Ok(stops)
    }
}
