//! Tells glibc to copy memory with vector instructions.
//!
//! Before version 2.40 it copies anything over 2 KB with `rep movsb`. On AMD's Zen 3 and Zen 4 that is many
//! times slower unless both sides are aligned alike, which packed pages seldom are (glibc's bugs 30994 and 30995).

use std::env;
use std::os::unix::process::CommandExt;
use std::process::Command;

const VARIABLE: &str = "GLIBC_TUNABLES";
const VECTOR_COPIES: &str = "glibc.cpu.x86_rep_movsb_threshold=0x100000";

/// Runs this program again in the same process, since glibc reads its tunables only at the start. It
/// returns if tunables have been chosen already, or if the program cannot be run again.
#[expect(unsafe_code, reason = "the standard library has neither of these calls")]
pub fn restart_with_tunables() {
    // SAFETY: it takes any key, and touches none of this program's memory.
    let has = |key| unsafe { libc::getauxval(key) } != 0;
    if env::var_os(VARIABLE).is_none()
        // Glibc removes the variable for a program with capabilities, which would then restart for ever.
        && !has(libc::AT_SECURE)
        // Otherwise the kernel has run the dynamic loader itself, and that is the current executable.
        && has(libc::AT_BASE)
        && let Ok(program) = env::current_exe()
    {
        let mut args = env::args_os();
        let name = args.next().unwrap_or_default();
        let _ = Command::new(program).arg0(name).args(args).env(VARIABLE, VECTOR_COPIES).exec();
        // That has made SIGPIPE fatal again, so any client that left could end the server.
        // SAFETY: no handler is installed.
        unsafe { libc::signal(libc::SIGPIPE, libc::SIG_IGN) };
    }
}
