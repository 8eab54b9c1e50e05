//! Both ends of a radio link, against each other and against a hostile network.

mod addresses;
mod codecs;
mod connections;
mod fixture;
