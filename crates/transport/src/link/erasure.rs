//! Cauchy Reed-Solomon parity over the shards of one message, in GF(256). Any `data_count` shards
//! rebuild the message. The first parity shard is their XOR, so most repairs multiply nothing.
//!
//! `reed-solomon-simd` takes 650 µs for any repair: see `journal/peer-transport.md`.

use std::collections::BTreeMap;

use bytes::Bytes;

const MAX_PARITY_COUNT: usize = 16;
const MAX_DATA_COUNT: usize = 256 - MAX_PARITY_COUNT;
const MAX_CODED_BYTES: usize = 512 << 10;
/// The accepted probability that a message needs a retransmission.
const TARGET_FAILURE_RATE: f64 = 2e-4;

/// The multiplicative inverse of each element but 0.
const INVERSES: [u8; 256] = {
    let (mut inverses, mut power, mut inverse) = ([0; 256], 1, 1);
    // 2 generates the field, and its inverse is 0x8e.
    while inverses[power as usize] == 0 {
        inverses[power as usize] = inverse;
        (power, inverse) = (
            multiply_elements(power, 2),
            multiply_elements(inverse, 0x8e),
        );
    }
    inverses
};

/// Multiplies modulo x^8 + x^4 + x^3 + x^2 + 1, without branches, so that loops over it vectorize.
#[inline(always)]
const fn multiply_elements(mut factor: u8, value: u8) -> u8 {
    let (mut product, mut bit) = (0, 0);
    while bit < 8 {
        product ^= factor & ((value << (7 - bit)) as i8 >> 7) as u8;
        factor = (factor << 1) ^ (0x1d & (factor as i8 >> 7) as u8);
        bit += 1;
    }
    product
}

/// Adds `factor * shard` to `sum`. A shorter `shard` counts as padded with zeros.
fn add_product(sum: &mut [u8], factor: u8, shard: &[u8]) {
    let pairs = sum.iter_mut().zip(shard);
    match factor {
        1 => pairs.for_each(|(sum, value)| *sum ^= value),
        _ => pairs.for_each(|(sum, &value)| *sum ^= multiply_elements(factor, value)),
    }
}

/// A Cauchy matrix whose columns are scaled to make the first row all ones.
fn get_coefficient(parity_index: usize, data_index: usize) -> u8 {
    let column = MAX_PARITY_COUNT + data_index;
    multiply_elements(column as u8, INVERSES[column ^ parity_index])
}

/// A longer message takes more time to send than a retransmission adds, so it gets no parity.
pub(super) fn is_codable(message_bytes: usize, data_count: usize, parity_count: usize) -> bool {
    message_bytes <= MAX_CODED_BYTES
        && data_count <= MAX_DATA_COUNT
        && parity_count <= MAX_PARITY_COUNT
}

/// Returns the parity shards that `data_count` shards need at `loss_rate`.
pub(super) fn choose_parity_count(data_count: usize, loss_rate: f64) -> usize {
    let is_sufficient = |&parity_count: &usize| {
        // The number of losses is close to a Poisson distribution.
        let mean = (data_count + parity_count) as f64 * loss_rate;
        let mut probability = (-mean).exp();
        let mut success_rate = probability;
        for loss_count in 1..=parity_count {
            probability *= mean / loss_count as f64;
            success_rate += probability;
        }
        1.0 - success_rate <= TARGET_FAILURE_RATE
    };
    let max_count = MAX_PARITY_COUNT.min(data_count + 1);
    (0..max_count).find(is_sufficient).unwrap_or(max_count)
}

/// The counts must satisfy [`is_codable`].
pub(super) fn encode_parity(message: &[u8], shard_bytes: usize, parity_count: usize) -> Vec<Bytes> {
    let encode_row = |parity_index| {
        let mut parity = vec![0; shard_bytes];
        for (data_index, shard) in message.chunks(shard_bytes).enumerate() {
            add_product(
                &mut parity,
                get_coefficient(parity_index, data_index),
                shard,
            );
        }
        parity.into()
    };
    (0..parity_count).map(encode_row).collect()
}

/// Joins the data shards, after rebuilding any missing ones. `shards` holds exactly `data_count`
/// equally long shards by index, and parity only if the counts satisfy [`is_codable`].
pub(super) fn recover_message(mut shards: BTreeMap<usize, Vec<u8>>, data_count: usize) -> Vec<u8> {
    let parity = shards.split_off(&data_count);
    let missing: Vec<_> = (0..data_count)
        .filter(|index| !shards.contains_key(index))
        .take(parity.len())
        .collect();
    // Each equation is the coefficients of the missing shards, followed by their weighted sum.
    let create_equation = |(index, mut sum): (usize, Vec<u8>)| {
        let get_factor = |&data_index: &usize| get_coefficient(index - data_count, data_index);
        (shards.iter()).for_each(|(index, shard)| add_product(&mut sum, get_factor(index), shard));
        missing.iter().map(get_factor).chain(sum).collect()
    };
    let mut equations: Vec<Vec<u8>> = parity.into_iter().map(create_equation).collect();
    // Gauss-Jordan elimination. No minor of a Cauchy matrix is 0, so no pivot is.
    for column in 0..missing.len() {
        let mut pivot = vec![0; equations[column].len()];
        add_product(
            &mut pivot,
            INVERSES[usize::from(equations[column][column])],
            &equations[column],
        );
        for equation in &mut equations {
            let factor = equation[column];
            add_product(equation, factor, &pivot);
        }
        equations[column] = pivot;
    }
    for (&index, mut equation) in missing.iter().zip(equations) {
        shards.insert(index, equation.split_off(missing.len()));
    }
    Vec::from_iter(shards.into_values()).concat()
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn any_data_count_shards_rebuild_the_message() {
        let mut random = rand::rngs::ChaCha8Rng::seed_from_u64(1);
        for (data_count, parity_count) in [(2, 3), (30, 2), (MAX_DATA_COUNT, MAX_PARITY_COUNT)] {
            let message: Vec<u8> = (0..data_count * 40 - 3).map(|_| random.random()).collect();
            let padded = [&message[..], &[0; 3]].concat();
            let parity = encode_parity(&message, 40, parity_count);
            let shards: Vec<_> = padded
                .chunks(40)
                .chain(parity.iter().map(|shard| &shard[..]))
                .collect();
            for _ in 0..200 {
                let indexes = rand::seq::index::sample(&mut random, shards.len(), data_count);
                let received = indexes.iter().map(|index| (index, shards[index].to_vec()));
                assert_eq!(recover_message(received.collect(), data_count), padded);
            }
        }
    }
}
