//! Bounds-checked reading and writing of integers.

use crate::{Error, Result};
use arrayvec::ArrayVec;

/// The unread part of a datagram.
pub(crate) struct Reader<'a>(pub(crate) &'a [u8]);

impl<'a> Reader<'a> {
    pub(crate) fn read_bytes(&mut self, length: usize) -> Result<&'a [u8]> {
        self.0.split_off(..length).ok_or(Error::Malformed)
    }

    pub(crate) fn read_array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let (array, remainder) = self.0.split_first_chunk().ok_or(Error::Malformed)?;
        self.0 = remainder;
        Ok(*array)
    }

    pub(crate) fn read_u8(&mut self) -> Result<u8> {
        self.read_array().map(u8::from_le_bytes)
    }

    pub(crate) fn read_u16(&mut self) -> Result<u16> {
        self.read_array().map(u16::from_le_bytes)
    }

    pub(crate) fn read_u32(&mut self) -> Result<u32> {
        self.read_array().map(u32::from_le_bytes)
    }

    pub(crate) fn read_u64(&mut self) -> Result<u64> {
        self.read_array().map(u64::from_le_bytes)
    }

    pub(crate) fn read_bool(&mut self) -> Result<bool> {
        match self.read_u8()? {
            value @ (0 | 1) => Ok(value == 1),
            _ => Err(Error::Malformed),
        }
    }

    pub(crate) fn read_if<T>(
        &mut self,
        is_present: bool,
        read_value: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<Option<T>> {
        is_present.then(|| read_value(self)).transpose()
    }

    /// Reads an optional value as Borsh encodes it.
    pub(crate) fn read_option<T>(
        &mut self,
        read_value: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<Option<T>> {
        let is_present = self.read_bool()?;
        self.read_if(is_present, read_value)
    }

    pub(crate) fn read_varint<T: TryFrom<u64>>(&mut self) -> Result<T> {
        let mut value = 0u128;
        for shift in (0..64).step_by(7) {
            let byte = self.read_u8()?;
            value |= u128::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                let value = u64::try_from(value).map_err(|_| Error::Malformed)?;
                return T::try_from(value).map_err(|_| Error::Malformed);
            }
        }
        Err(Error::Malformed)
    }

    /// Reads a value as its signed difference from `base`.
    pub(crate) fn read_relative<T: TryFrom<u64>>(&mut self, base: u64) -> Result<T> {
        let zigzag: u64 = self.read_varint()?;
        let difference = (zigzag >> 1) ^ (zigzag & 1).wrapping_neg();
        T::try_from(base.wrapping_add(difference)).map_err(|_| Error::Malformed)
    }

    /// Reads a varint, and that many bytes.
    pub(crate) fn read_sized(&mut self) -> Result<&'a [u8]> {
        let length = self.read_varint()?;
        self.read_bytes(length)
    }

    pub(crate) fn expect_end(&self) -> Result<()> {
        self.0.is_empty().then_some(()).ok_or(Error::Malformed)
    }
}

/// The counterpart of [`Reader`], for buffers of any capacity.
pub(crate) trait Writer {
    fn write_bytes(&mut self, bytes: &[u8]) -> Result<()>;

    fn write_u8(&mut self, value: u8) -> Result<()> {
        self.write_bytes(&[value])
    }

    fn write_option<const N: usize>(&mut self, value: Option<[u8; N]>) -> Result<()> {
        self.write_u8(value.is_some().into())?;
        value.map_or(Ok(()), |bytes| self.write_bytes(&bytes))
    }

    fn write_varint(&mut self, value: impl Into<u64>) -> Result<()> {
        let mut value = value.into();
        while value >= 0x80 {
            self.write_u8(value as u8 | 0x80)?;
            value >>= 7;
        }
        self.write_u8(value as u8)
    }

    fn write_relative(&mut self, value: u64, base: u64) -> Result<()> {
        let difference = value.wrapping_sub(base) as i64;
        self.write_varint(((difference << 1) ^ (difference >> 63)) as u64)
    }

    fn write_sized(&mut self, bytes: &[u8]) -> Result<()> {
        self.write_varint(bytes.len() as u64)?;
        self.write_bytes(bytes)
    }
}

impl<const N: usize> Writer for ArrayVec<u8, N> {
    fn write_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.try_extend_from_slice(bytes)
            .map_err(|_| Error::TooLong(N))
    }
}

/// Returns a byte whose bit `i` is `flags[i]`.
pub(crate) fn pack_flags<const N: usize>(flags: [bool; N]) -> u8 {
    (flags.iter().rev()).fold(0, |byte, flag| byte << 1 | u8::from(*flag))
}

/// The inverse of [`pack_flags`]. It refuses any higher bit.
pub(crate) fn unpack_flags<const N: usize>(byte: u8) -> Result<[bool; N]> {
    let flags = core::array::from_fn(|index| byte >> index & 1 == 1);
    (pack_flags(flags) == byte)
        .then_some(flags)
        .ok_or(Error::Malformed)
}
