//! Formats certified replies as JSON.

use std::collections::BTreeMap;

use serde_json::{Value, json};
use vumara_authority::{Command, CommandReply, ReasonEntry};

use super::closure::ClosureCheck;
use super::output::Report;
use super::session::Exchange;

impl Report<'_> {
    pub fn to_json(&self, has_reasons: bool) -> Value {
        let results = (self.exchanges.iter().zip(self.closure_checks)).map(|(exchange, check)| {
            let mut result = self.convert_exchange(exchange, has_reasons);
            match check {
                Some(ClosureCheck::Checked(track)) => {
                    result["track"] = json!(track.reply);
                    result["track_height"] = json!(track.certificate.answer.height);
                }
                Some(ClosureCheck::Unchecked) => result["track"] = json!({"state": "unchecked"}),
                None => {}
            }
            result
        });
        let mut document = json!({"status": self.status, "results": results.collect::<Vec<_>>()});
        if self.progress.is_incomplete() {
            document["is_incomplete"] = json!(true);
        }
        document
    }

    /// A query for details has the `command` and `reply` of the plain query, and the rest beside them.
    fn convert_exchange(&self, exchange: &Exchange, has_reasons: bool) -> Value {
        let block_names: BTreeMap<_, _> = (self.list_blocks(exchange).into_iter())
            .map(|block| (block.0, self.get_block_name(block)))
            .collect();
        let mut result = json!({
            "command": exchange.command,
            "reply": exchange.reply,
            "height": exchange.certificate.answer.height,
            "batch_time_ms": exchange.certificate.answer.batch_time_ms,
            "block_names": block_names,
        });
        let serial = match (&exchange.command, &exchange.reply) {
            (&Command::ShowTrainDetails { train }, CommandReply::TrainDetails(details)) => {
                result["command"] = json!(Command::ShowTrain { train });
                result["reply"] = json!(CommandReply::Train {
                    record: details.record.clone(),
                    remaining_wait_ms: details.remaining_wait_ms,
                });
                result["held_blocks"] = json!(self.list_held_blocks(&details.record));
                result["queue_position"] = json!(details.queue_position);
                result["awaited_blocks"] = json!(details.awaited_blocks);
                result["yield_order"] = json!(details.yield_order);
                details.removal_serial
            }
            (
                &Command::ListRestrictionDetails { first_id },
                &CommandReply::RestrictionDetails {
                    ref entries,
                    next_id,
                },
            ) => {
                let serials = entries
                    .iter()
                    .map(|it| (it.summary.id.0, it.serial.to_string()));
                result["serials"] = json!(BTreeMap::from_iter(serials));
                let (command, reply) = if has_reasons {
                    let entries = Vec::from_iter(entries.iter().map(|it| ReasonEntry {
                        summary: it.summary,
                        reason: it.reason.clone(),
                    }));
                    (
                        Command::ListReasons { first_id },
                        CommandReply::Reasons { entries, next_id },
                    )
                } else {
                    let entries = entries.iter().map(|it| it.summary).collect();
                    (
                        Command::ListRestrictions { first_id },
                        CommandReply::Restrictions { entries, next_id },
                    )
                };
                (result["command"], result["reply"]) = (json!(command), json!(reply));
                None
            }
            (
                Command::Impose { id, .. }
                | Command::ImposeWithReason { id, .. }
                | Command::ShowRestriction { id },
                _,
            ) => self.find_restriction_serial(*id),
            _ => None,
        };
        self.add_switch_fields(exchange, &mut result);
        if let Some(serial) = serial {
            result["serial"] = json!(serial.to_string());
        }
        result
    }
}
