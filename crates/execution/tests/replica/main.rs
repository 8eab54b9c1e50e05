//! Drives one replica's device endpoints and executor through their public interface.

mod cluster_age;
mod connections;
mod driver;
mod failures;
mod groups;
mod inputs;
mod keys;
mod notifications;
mod notified_events;
mod pipeline;
mod receipts;
mod reconfiguration;
mod relay;
mod routing;
mod sessions;
mod snapshots;
mod switches;
mod takeover;
mod time;
mod upgrade;
mod vectors;
