//! The acknowledgements of many executed reports in one frame, under the sum of their tags.
//!
//! The frame repeats each report's header. A client can thus check the sum although it has
//! forgotten the reports that 3 faster replicas acknowledged.

use super::{ACKNOWLEDGEMENT_GROUP_TYPE, Acknowledgement, MAX_GROUP_LENGTH, write_frame};
use crate::columns::{BLOCK_LENGTH, Columns};
use crate::packed_inputs::{read_inputs, write_inputs};
use crate::reader::Reader;
use crate::{DecodeError, InputHeader, InputKind, InputList, InputRef, MacTag, Outcome};

/// A report, and the batch that executed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExecutedReport {
    /// The report.
    pub header: InputHeader,
    /// The batch's height.
    pub height: u64,
    /// The batch's time.
    pub batch_time_ms: u64,
}

impl ExecutedReport {
    /// Returns the contents that the report's tag covers.
    #[inline]
    pub fn to_acknowledgement(&self) -> Acknowledgement {
        Acknowledgement {
            device: self.header.device,
            sequence: self.header.sequence,
            outcome: Outcome::Executed,
            session: self.header.session,
            height: self.height,
            batch_time_ms: self.batch_time_ms,
        }
    }
}

/// Appends the frame for 1 to [`MAX_GROUP_LENGTH`] `reports` to `output`. `tag_sum` is the sum of
/// the tags of their acknowledgements. A single report gets its own frame type, which is shorter.
pub fn write_acknowledgement_group_frame(
    output: &mut Vec<u8>,
    reports: &[ExecutedReport],
    tag_sum: MacTag,
) {
    if let [report] = reports {
        return (report.to_acknowledgement()).write_tagged_frame(output, tag_sum);
    }
    write_frame(output, ACKNOWLEDGEMENT_GROUP_TYPE, |body| {
        body.extend_from_slice(&tag_sum.0);
        let inputs = reports.iter().map(|report| InputRef {
            header: report.header,
            payload: &[],
        });
        write_inputs(body, reports.len(), inputs);
        let mut columns = Columns::new();
        for block in reports.chunks(BLOCK_LENGTH) {
            for (index, report) in block.iter().enumerate() {
                columns.set_row(index, [report.height, report.batch_time_ms]);
            }
            columns.write_block(body, block.len());
        }
    });
}

/// A received group of acknowledgements whose tags have not been checked.
#[derive(Clone, Copy, Debug)]
pub struct AcknowledgementGroupFrame<'a> {
    /// Must equal the sum of the tags of the acknowledgements.
    pub tag_sum: MacTag,
    /// Everything else. Correct replicas encode the same reports alike.
    pub encoding: &'a [u8],
}

impl AcknowledgementGroupFrame<'_> {
    /// Returns the number of reports that the frame states, without decoding them.
    pub fn get_report_count(&self) -> Result<usize, DecodeError> {
        Reader(self.encoding).read_varint("input_count")
    }

    /// Decodes the reports.
    pub fn decode(&self) -> Result<Vec<ExecutedReport>, DecodeError> {
        let (mut reader, mut inputs) = (Reader(self.encoding), InputList::default());
        let check_kind = |header: &InputHeader| match header.kind {
            InputKind::Report => Ok(()),
            kind => Err(DecodeError::invalid_field("kind", kind as u8)),
        };
        read_inputs(&mut reader, MAX_GROUP_LENGTH, &mut inputs, check_kind)?;
        let (mut columns, mut reports) = (Columns::new(), Vec::with_capacity(inputs.len()));
        for (index, InputRef { header, .. }) in inputs.iter().enumerate() {
            if index % BLOCK_LENGTH == 0 {
                let row_count = BLOCK_LENGTH.min(inputs.len() - index);
                let fields = [("height", 64), ("batch_time_ms", 64)];
                columns.read_block(&mut reader, row_count, &fields)?;
            }
            let [height, batch_time_ms] = columns.get_row(index % BLOCK_LENGTH);
            reports.push(ExecutedReport {
                header,
                height,
                batch_time_ms,
            });
        }
        reader.expect_end()?;
        Ok(reports)
    }
}
