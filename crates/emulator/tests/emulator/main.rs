//! The emulator as servers and tests meet it: through `object_store` and the control API.

mod harness;
mod s3;
