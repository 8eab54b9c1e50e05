//! Changes that are mostly valid, their proposals, and the signatures of their links.

use super::Recorder;
use super::history::get_signing_key;
use vumara_authority::{BlockId, DispatcherId, Encoding, Succession};
use vumara_change::{AddedRoles, Amendment, Change, ReplicaChange, UpgradeChange};
use vumara_layout::{BlockDefinition, BlockDetails, BlockLabels, Border, LayoutChange, Switch};
use vumara_protocol::{
    AnswerCertificate, AnswerProof, Digest, Identity, Release, ReplicaId, SignatureDomain,
    TrialStatement,
};

impl Recorder {
    /// Makes two dispatchers propose a change, the second one often late.
    pub fn queue_change(&mut self) {
        let mut bytes = self.generate_change().encode();
        let generator = &mut self.generator;
        if generator.draw_bool(0.03) {
            bytes.push(0);
        }
        let serial_number = self.model.state.next_serial.number;
        let (seen_number, stop_id) = (
            generator.choose(&[0, serial_number]),
            generator.choose(&[0_u32, 900]),
        );
        // The fields of `ChangeChecks`, which version 4 lacks.
        let checks = (
            generator.draw_bool(0.3).then_some(seen_number),
            generator.draw_bool(0.7),
            generator.draw_bool(0.4).then_some(stop_id),
        );
        let has_checks = generator.draw_bool(if self.is_version_5 { 0.7 } else { 0.05 });
        let part_length = generator.choose(&[100, 15_000, 15_000, 15_000]);
        let byte_count = if generator.draw_bool(0.02) {
            1 << 25
        } else {
            bytes.len() as u32
        };
        let encode_part = |(offset, part): (u32, &[u8])| match has_checks {
            true => borsh::to_vec(&(135_u8, byte_count, offset, part, checks)).unwrap(),
            false => borsh::to_vec(&(128_u8, byte_count, offset, part)).unwrap(),
        };
        let parts = Vec::from_iter(
            (0..)
                .step_by(part_length)
                .zip(bytes.chunks(part_length))
                .map(encode_part),
        );
        let configuration = &self.model.configuration;
        let dispatchers = Vec::from_iter((0..configuration.dispatcher_count).filter(|&it| {
            configuration
                .controllers
                .find_block(DispatcherId(it))
                .is_none()
        }));
        let first_index = generator.draw_below(dispatchers.len() as u32) as usize;
        for (offset, delay) in [0, generator.choose(&[0, 0, 0, 0, 3, 8, 35])]
            .into_iter()
            .enumerate()
        {
            let mut queue = vec![Vec::new(); delay];
            queue.extend(parts.clone());
            let dispatcher = dispatchers[(first_index + offset) % dispatchers.len()];
            self.queued_commands.insert(dispatcher, queue.into());
        }
    }

    fn generate_change(&mut self) -> Change {
        let (current, cluster) = (
            self.model.configuration.clone(),
            self.machine.chain().current().clone(),
        );
        let mut change = Change {
            amendment: Amendment {
                cluster_id: cluster.id,
                number: cluster.configuration_number + 1,
                layout_digest: Digest(current.layout.digest()),
                device_counts: cluster.roster.counts(),
                parameters: current.parameters,
                replica: None,
            },
            layout: LayoutChange::default(),
            roles: AddedRoles::default(),
            upgrade: None,
        };
        let amendment = &mut change.amendment;
        match self.generator.draw_below(16) {
            0 => change.upgrade = Some(self.generate_upgrade()),
            1 => {
                // Only replica 6 gets new keys, so the others can sign every link.
                let key = get_signing_key(self.generator.choose(&[0, 7, 8, 9])).public_key();
                amendment.replica = Some(ReplicaChange {
                    index: ReplicaId::new(6).unwrap(),
                    public_key: self.generator.draw_bool(0.7).then_some(key),
                    implementation: (self.generator.choose(&[
                        None,
                        Some("bitsets"),
                        Some("unknown"),
                    ]))
                    .map(String::from),
                    addresses: None,
                });
            }
            2 => {
                amendment.parameters.confirmation_window_ms =
                    self.generator.choose(&[0, 12_000, 60_000, 200_000])
            }
            3 | 4 => amendment.parameters = self.generator.generate_configuration().parameters,
            5 => amendment.parameters.removal_wait_ms += 1_000,
            _ => self.change_track_and_devices(&mut change),
        }
        let amendment = &mut change.amendment;
        match self.generator.draw_below(60) {
            0 => amendment.cluster_id.0[0] ^= 1,
            1 => amendment.number += 1,
            2 => amendment.layout_digest.0[0] ^= 1,
            3 => amendment.device_counts[0] += 1,
            4 => amendment.device_counts[1] = self.generator.choose(&[0, 1 << 17]),
            5 => change.roles.guest_count += 1,
            _ => {}
        }
        change
    }

    fn generate_upgrade(&mut self) -> UpgradeChange {
        let statement = TrialStatement {
            configuration_number: self.machine.chain().number(),
            release: Release {
                program_digest: Digest::default(),
                version: "1.0.0".into(),
                state_version: 5,
            },
        };
        let identities = (0..self.generator.choose(&[4, 5, 5])).map(|it| self.get_identity(it));
        UpgradeChange {
            trial_signatures: identities
                .map(|it| (it.replica, statement.sign(&it)))
                .collect(),
            release: statement.release,
        }
    }

    fn change_track_and_devices(&mut self, change: &mut Change) {
        let (generator, model) = (&mut self.generator, &self.model);
        let (layout, difference) = (&model.configuration.layout, &mut change.layout);
        let added_count = generator.choose(&[0, 1, 1, 3]);
        let added_blocks = Vec::from_iter((layout.block_count()..).take(added_count).map(BlockId));
        difference.added_boundaries_dm = vec![[0, 0]; added_count + usize::from(added_count > 0)];
        for (&block, boundary) in added_blocks.iter().zip(layout.boundary_count()..) {
            let mut details = BlockDetails::default();
            if generator.draw_bool(0.2) {
                let (name, positions) = ("S".into(), vec!["L".into(), "R".into()]);
                details.switches.push(Switch { name, positions });
                (change.roles.controller_blocks).extend(generator.draw_bool(0.8).then_some(block));
            }
            difference.added_blocks.push(BlockDefinition {
                name: format!("B{block}"),
                length_m: 500,
                links: vec![(boundary, boundary + 1)],
                labels: BlockLabels {
                    details,
                    ..BlockLabels::default()
                },
            });
        }
        for retired in layout.blocks() {
            let stored = model
                .state
                .successions
                .iter()
                .find(|it| it.retired == retired);
            let probability = match stored {
                Some(stored) => {
                    if stored.is_complete {
                        0.02
                    } else {
                        0.5
                    }
                }
                None if model.find_closure(retired, None).is_some() => 0.5,
                None => 0.1 / f64::from(layout.block_count()),
            };
            if difference.successions.len() < 2 && generator.draw_bool(probability) {
                let mut successors = added_blocks.clone();
                successors.retain(|_| generator.draw_bool(0.6));
                difference
                    .retired_blocks
                    .extend(stored.is_none().then_some(retired));
                difference.successions.push(Succession {
                    retired,
                    is_complete: !successors.is_empty() && generator.draw_bool(0.5),
                    successors,
                });
            }
        }
        for (number, border) in layout.borders() {
            let (name, cluster_id) = (border.name.clone(), [2; 16]);
            let is_retired = |it: &BlockId| {
                layout
                    .block_links(*it)
                    .any(|it| [it.0, it.1].contains(&number))
            };
            if difference.retired_blocks.iter().any(is_retired) {
                difference.borders.insert(number, None);
            } else if generator.draw_bool(0.05) {
                difference.borders.insert(
                    number,
                    generator.choose(&[None, Some(Border { name, cluster_id })]),
                );
            }
        }
        if generator.draw_bool(0.03) {
            change.roles.controller_blocks = vec![BlockId(0)];
        }
        change.roles.guest_count = generator.choose(&[0, 0, 0, 0, 1]);
        change.roles.starts_switch_control =
            generator.draw_bool(if model.configuration.controls_switches {
                0.02
            } else {
                0.15
            });
        let amendment = &mut change.amendment;
        amendment.device_counts[0] += added_count as u32;
        amendment.device_counts[1] += generator.choose(&[0, 0, 0, 1]);
        amendment.device_counts[2] +=
            generator.choose(&[0, 0, 0, 0, 1]) + change.roles.count_devices();
        if let Ok(next) = layout.apply_changes([&change.layout]) {
            amendment.layout_digest = Digest(next.digest());
        }
    }

    fn get_identity(&self, index: usize) -> Identity {
        Identity {
            cluster: self.machine.chain().current().clone(),
            replica: ReplicaId::new(index).unwrap(),
            signer: get_signing_key(index),
        }
    }

    /// Signs the unpublished link, sometimes with an invalid signature.
    pub fn generate_link_signatures(&mut self) -> Option<AnswerCertificate> {
        let answer = self.machine.change_log().create_link_answer()?;
        let signer_count = self.generator.choose(&[0, 0, 3, 3, 4]);
        let sign_answer = |identity: Identity| AnswerProof {
            replica: identity.replica,
            signature: identity.sign_payload(SignatureDomain::AnswerRoot, &answer.compute_leaf()),
            path: Vec::new(),
        };
        let mut proofs =
            Vec::from_iter((0..signer_count).map(|it| sign_answer(self.get_identity(it))));
        proofs.first_mut()?.signature.0[0] ^= u8::from(self.generator.draw_bool(0.1));
        Some(AnswerCertificate { answer, proofs })
    }
}
