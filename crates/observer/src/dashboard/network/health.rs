//! Whether an area's last report is current, and why not.

use serde_json::{Value, json};
use vumara_protocol::{AGREEMENT_QUORUM, REPLICA_COUNT};
use vumara_service::Alarm;

use super::poller::AreaView;
use crate::dashboard::STALE_AGE_MS;

pub struct AreaHealth {
    /// The age of the area's railway.
    pub age_ms: Option<u64>,
    /// `dead` and its cause, or `cut_off` if the cluster may be running.
    failure: Option<(&'static str, String)>,
    is_observer_responding: bool,
}

impl AreaHealth {
    pub fn evaluate(view: &AreaView) -> Self {
        let address = &view.source.address;
        let (health, elapsed_ms) = match &view.health {
            Some((health, requested_at)) => (&**health, requested_at.elapsed().as_millis() as u64),
            None => (&Value::Null, u64::MAX),
        };
        let age_ms = (health["age_ms"].as_u64()).map(|age_ms| age_ms.saturating_add(elapsed_ms));
        let is_current = age_ms.is_some_and(|age_ms| age_ms <= STALE_AGE_MS);
        // The report of a live area is up to one poll old.
        let is_observer_responding =
            is_current || (view.error.is_none() && elapsed_ms <= STALE_AGE_MS / 2);
        // A timeout proves nothing, since only the observer may be cut off.
        let replicas = || health["replicas"].as_array().into_iter().flatten();
        let refusing_count = replicas().filter(|it| it["is_refusing"] == true).count();
        let stalled_count = (replicas().filter(|it| it["is_refusing"] != true))
            .filter_map(|it| it["alarms"].as_array())
            .filter(|alarms| alarms.iter().any(|it| it == Alarm::NoQuorum.as_str()))
            .count();
        let dead = || ("dead", "Its cluster has no quorum.".to_owned());
        let failure = match (&view.error, health["error"].as_str()) {
            _ if is_current && refusing_count == REPLICA_COUNT => Some(dead()),
            _ if is_current => None,
            (Some(error), _) => Some((
                "cut_off",
                format!("No report from its observer at {address}: {error}."),
            )),
            _ if !is_observer_responding => Some((
                "cut_off",
                format!("Its observer at {address} does not respond."),
            )),
            (_, Some(error)) => Some(("cut_off", format!("Its observer cannot continue: {error}"))),
            _ if refusing_count + stalled_count > REPLICA_COUNT - AGREEMENT_QUORUM => Some(dead()),
            _ => Some((
                "cut_off",
                "Its observer gets no batches from the replicas, or is behind.".into(),
            )),
        };
        Self {
            age_ms,
            failure,
            is_observer_responding,
        }
    }

    pub fn is_live(&self) -> bool {
        self.failure.is_none()
    }

    pub fn is_dead(&self) -> bool {
        matches!(self.failure, Some(("dead", _)))
    }

    /// The area's entry of `/api/state`. It has the observer's own report only if that is current.
    pub fn describe_area(&self, view: &AreaView) -> Value {
        let health = view.health.as_ref().filter(|_| self.is_observer_responding);
        let railway = view.railway.as_ref();
        json!({
            "status": self.failure.as_ref().map_or("live", |failure| failure.0),
            "cause": self.failure.as_ref().map(|failure| &failure.1),
            "age_ms": self.age_ms,
            "time_ms": railway.map(|railway| railway.time_ms),
            "height": railway.map(|railway| railway.height),
            "alarm_count": railway.filter(|_| self.is_live()).map(|railway| railway.alarm_count),
            "stop_all": railway.filter(|_| self.is_live()).and_then(|railway| railway.stop_all),
            "cluster": health.map(|health| &*health.0),
        })
    }
}
