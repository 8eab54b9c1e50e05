//! Fetches the statements of the recovery keys from a replica's device port. It needs no keys.

use std::io::Write;
use std::net::SocketAddr;
use std::time::Instant;

use anyhow::Result;
use vumara_protocol::frame::{
    AssemblyStep, PING_FRAME, RecoveryRequest, ReplicaFrame, StatementAssembler,
};
use vumara_protocol::{RecoveryState, SignedStatement};

use crate::device_port::receive_bytes;
use crate::links::RESPONSE_TIMEOUT;

/// Returns the verified statements after `state` that the replica at the device `address` has, in
/// order, and advances `state` past them. An unreachable or faulty replica has none.
pub fn fetch_statements(address: SocketAddr, state: &mut RecoveryState) -> Vec<SignedStatement> {
    let mut statements = Vec::new();
    if let Err(error) = fetch_from(address, state, &mut statements) {
        tracing::debug!(%address, %error, "cannot fetch recovery statements");
    }
    statements
}

fn fetch_from(
    address: SocketAddr,
    state: &mut RecoveryState,
    statements: &mut Vec<SignedStatement>,
) -> Result<()> {
    let mut stream = crate::dial::connect_stream(address, RESPONSE_TIMEOUT)?;
    let (mut buffer, mut assembler) = (Vec::new(), StatementAssembler::default());
    let mut request = RecoveryRequest::new(state);
    loop {
        let mut frames = Vec::new();
        request.write_frame(&mut frames);
        // The pong marks the end of the response.
        stream.write_all(&[&frames[..], &PING_FRAME].concat())?;
        let deadline = Instant::now() + RESPONSE_TIMEOUT;
        let (mut step, mut has_pong) = (None, false);
        while !has_pong {
            receive_bytes(&mut stream, &mut buffer, deadline)?;
            let mut remainder = &buffer[..];
            while let Some(frame) = ReplicaFrame::parse(&mut remainder)? {
                match frame {
                    // A faulty replica could otherwise start statements without end.
                    ReplicaFrame::RecoveryPart(part)
                        if step.is_none() && part.offset == request.offset =>
                    {
                        step = Some(assembler.add_part(state, &part)?);
                    }
                    ReplicaFrame::Pong => has_pong = true,
                    _ => {}
                }
            }
            buffer = remainder.to_vec();
        }
        request = match step {
            None => return Ok(()),
            Some(AssemblyStep::Request(next)) => next,
            Some(AssemblyStep::Complete(signed)) => {
                *state = state.verify_statement(&signed)?;
                statements.push(signed);
                RecoveryRequest::new(state)
            }
        };
    }
}
