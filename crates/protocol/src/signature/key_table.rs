//! Verifies the signatures of a recurring key by table lookups, without any point doubling.
//!
//! This only accepts: `R = [s]B - [k]A` with canonical `R` and `s` implies the cofactored equation
//! of ZIP-215, and every correct signer's signature has that form. `ed25519-zebra` judges all others,
//! so validity does not depend on whether a table exists. All values are public, so time may vary.

use super::{SIGNATURE_PREFIX, Signature};
use crate::prefetch::prefetch_value;
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::Identity;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{LazyLock, OnceLock};

/// A table then takes 370 KiB, and as long to compute as about 12 verifications.
const DIGIT_BITS: usize = 7;
/// A scalar has 253 bits, and signed digits can carry into one more.
const DIGIT_COUNT: usize = 254usize.div_ceil(DIGIT_BITS);
const MAX_DIGIT: usize = 1 << (DIGIT_BITS - 1);
/// A key gets its table after this many signatures, so a short-lived program computes none.
pub(super) const MIN_USE_COUNT: u32 = 256;

static BASEPOINT_TABLE: LazyLock<Multiples> =
    LazyLock::new(|| Multiples::compute(ED25519_BASEPOINT_POINT));

/// By the index of a digit, the multiples of a point for the digits from 1 to `MAX_DIGIT`.
struct Multiples(Vec<[EdwardsPoint; MAX_DIGIT]>);

/// Returns the digits of `scalar`, lowest first, each from `-MAX_DIGIT` to `MAX_DIGIT`.
fn split_scalar(scalar: &Scalar) -> [isize; DIGIT_COUNT] {
    let get_byte = |index| scalar.as_bytes().get(index).copied().unwrap_or(0);
    let mut carry = 0;
    std::array::from_fn(|index| {
        let (byte_index, shift) = (index * DIGIT_BITS / 8, index * DIGIT_BITS % 8);
        let bits = u16::from_le_bytes([get_byte(byte_index), get_byte(byte_index + 1)]) >> shift;
        let digit = usize::from(bits) % (2 * MAX_DIGIT) + carry;
        carry = usize::from(digit > MAX_DIGIT);
        digit as isize - (carry * 2 * MAX_DIGIT) as isize
    })
}

impl Multiples {
    fn compute(mut unit: EdwardsPoint) -> Self {
        let compute_row = |_| {
            let mut multiple = EdwardsPoint::identity();
            let row = std::array::from_fn(|_| {
                multiple += unit;
                multiple
            });
            unit = multiple + multiple;
            row
        };
        Self((0..DIGIT_COUNT).map(compute_row).collect())
    }

    /// Adds the product of `scalar` and the table's point to `sum`.
    fn add_product(&self, scalar: &Scalar, sum: &mut EdwardsPoint) {
        let terms = (self.0.iter().zip(split_scalar(scalar)))
            .filter(|(_, digit)| *digit != 0)
            .map(|(row, digit)| (&row[digit.unsigned_abs() - 1], digit < 0));
        terms.clone().for_each(|(point, _)| prefetch_value(point));
        for (point, is_negative) in terms {
            match is_negative {
                true => *sum -= point,
                false => *sum += point,
            }
        }
    }
}

/// The multiples of one public key, which are computed once it has been used often.
#[derive(Default)]
pub(super) struct KeyTable {
    use_count: AtomicU32,
    /// Of the negated key.
    multiples: OnceLock<Option<Multiples>>,
}

impl KeyTable {
    /// Returns `[s]B - [k]A`, or `None` without a table or a canonical `s`. `key` never changes.
    pub(super) fn compute_commitment(
        &self,
        key: [u8; 32],
        message: &[u8],
        signature: &Signature,
    ) -> Option<EdwardsPoint> {
        if self.multiples.get().is_none()
            && self.use_count.fetch_add(1, Ordering::Relaxed) < MIN_USE_COUNT
        {
            return None;
        }
        let compute = || Some(Multiples::compute(-CompressedEdwardsY(key).decompress()?));
        let multiples = self.multiples.get_or_init(compute).as_ref()?;
        let (commitment, response) = (&signature.0[..32], *signature.0.last_chunk()?);
        let response = Scalar::from_canonical_bytes(response).into_option()?;
        let hasher = [commitment, &key, SIGNATURE_PREFIX, message]
            .iter()
            .fold(Sha512::new(), Sha512::chain_update);
        let challenge = Scalar::from_bytes_mod_order_wide(&hasher.finalize().into());
        let mut sum = EdwardsPoint::identity();
        BASEPOINT_TABLE.add_product(&response, &mut sum);
        multiples.add_product(&challenge, &mut sum);
        Some(sum)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn products_equal_those_of_the_library() {
        let edges = [Scalar::ZERO, Scalar::ONE, -Scalar::ONE];
        let patterns = (0..=u8::MAX).map(|byte| Scalar::from_bytes_mod_order([byte; 32]));
        let hashes = (0..=u8::MAX).map(|byte| Scalar::hash_from_bytes::<Sha512>(&[byte]));
        for scalar in edges.into_iter().chain(patterns).chain(hashes) {
            let mut sum = EdwardsPoint::identity();
            BASEPOINT_TABLE.add_product(&scalar, &mut sum);
            assert_eq!(sum, EdwardsPoint::mul_base(&scalar), "scalar={scalar:?}");
        }
    }
}
