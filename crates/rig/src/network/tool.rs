//! The system's network programs.

use std::io::{ErrorKind, Write};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use crate::error::{Attempt, Error, Result};

#[derive(Clone, Copy)]
pub(super) struct Tool {
    program: &'static str,
    package: &'static str,
}

pub(super) const IP: Tool = Tool { program: "ip", package: "iproute2" };
pub(super) const TC: Tool = Tool { program: "tc", package: "iproute2" };
pub(super) const BRIDGE: Tool = Tool { program: "bridge", package: "iproute2" };
pub(super) const NFT: Tool = Tool { program: "nft", package: "nftables" };

impl Tool {
    /// Runs one command for each line of `script`, in the calling thread's namespace.
    pub(super) fn batch(self, script: &str) -> Result<()> {
        self.run(&["-batch", "-"], script).map(drop)
    }

    /// Runs it in the calling thread's namespace, and returns what it printed.
    pub(super) fn run(self, arguments: &[&str], input: &str) -> Result<String> {
        let Tool { program, package } = self;
        let mut command = Command::new(program);
        // In a group of its own, so that a second Ctrl-C cannot interrupt the clean-up.
        command.args(arguments).process_group(0);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = match command.spawn() {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                return Err(Error::MissingTool { program, package });
            }
            other => other.to(format!("run `{program}`"))?,
        };
        // If it stops reading, its exit status says why.
        let _ = child.stdin.take().expect("input is piped").write_all(input.as_bytes());
        let output = child.wait_with_output().to(format!("wait for `{program}`"))?;
        if !output.status.success() {
            let message = String::from_utf8_lossy(&output.stderr).trim().replace('\n', "; ");
            return Err(Error::Tool { program, message });
        }
        Ok(String::from_utf8_lossy(&output.stdout).into_owned())
    }
}
