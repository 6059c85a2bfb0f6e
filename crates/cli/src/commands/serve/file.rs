//! A server's configuration file. Its keys are the flags of `oncue serve`, so the two cannot drift.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail};
use clap::{Arg, Args, Command, FromArgMatches, ValueHint};
use toml::{Table, Value};

use super::Arguments;

const CONFIG_FLAG: &str = "config";

fn flags() -> Command {
    let command = Command::new("serve").no_binary_name(true).disable_help_flag(true);
    let mut command = Arguments::augment_args(command);
    command.build();
    command
}

fn key(flag: &Arg) -> Option<String> {
    flag.get_long().filter(|&long| long != CONFIG_FLAG).map(|long| long.replace('-', "_"))
}

/// If this is `oncue serve --config FILE`, adds the file's keys to it as flags. Flags that are
/// already there win.
pub(crate) fn expand(mut command_line: Vec<OsString>) -> Result<Vec<OsString>> {
    let [_, subcommand, given @ ..] = &command_line[..] else { return Ok(command_line) };
    let lenient = || flags().ignore_errors(true).try_get_matches_from(given).ok();
    let matches = (subcommand == "serve").then(lenient).flatten();
    if let Some(path) = matches.as_ref().and_then(|it| it.get_one::<PathBuf>(CONFIG_FLAG)) {
        let (from_file, _) = read(path, given)?;
        command_line.extend(from_file);
    }
    Ok(command_line)
}

/// What `oncue serve --config FILE` would be told.
pub(crate) fn load(path: &Path) -> Result<Arguments> {
    Ok(read(path, &[])?.1)
}

fn read(path: &Path, given: &[OsString]) -> Result<(Vec<OsString>, Arguments)> {
    let text = std::fs::File::open(path)
        .and_then(oncue_files::read_text)
        .with_context(|| format!("cannot read {}; change --config", path.display()))?;
    let folder = path.parent().unwrap_or(path);
    parse(&text, folder, given).with_context(|| format!("in {}", path.display()))
}

fn parse(text: &str, folder: &Path, given: &[OsString]) -> Result<(Vec<OsString>, Arguments)> {
    let (command, mut from_file) = (flags(), Vec::new());
    let table: Table = text.parse().map_err(|it| anyhow!(oncue_files::explain_toml(text, it)))?;
    for (name, value) in table {
        let flag = find(&command, &name)?;
        let long = format!("--{}", name.replace('_', "-"));
        if given.iter().any(|word| word.to_string_lossy().split('=').next() == Some(&long)) {
            continue;
        }
        let values = match value {
            Value::Array(values) => values,
            value => vec![value],
        };
        for value in values {
            from_file.extend(spell(flag, &long, value, folder).context(name.clone())?);
        }
    }
    let matches = flags().try_get_matches_from(given.iter().chain(&from_file));
    let arguments = matches.and_then(|matches| Arguments::from_arg_matches(&matches));
    Ok((from_file, arguments.map_err(|error| in_terms_of_keys(&command, &error))?))
}

fn find<'a>(command: &'a Command, name: &str) -> Result<&'a Arg> {
    command.get_arguments().find(|flag| key(flag).as_deref() == Some(name)).with_context(|| {
        let keys: Vec<_> = command.get_arguments().filter_map(key).collect();
        format!("there is no key {name}; use one of {}", keys.join(", "))
    })
}

/// One value as a word of a command line. A relative path starts from the file's `folder`.
fn spell(flag: &Arg, long: &str, value: Value, folder: &Path) -> Result<Option<OsString>> {
    let is_path = flag.get_value_hint() == ValueHint::AnyPath;
    let text = match (flag.get_action().takes_values(), value) {
        (false, Value::Boolean(is_on)) => return Ok(is_on.then(|| long.into())),
        (false, _) => bail!("write true or false"),
        (true, Value::String(text)) if is_path => folder.join(text).display().to_string(),
        (true, Value::String(text)) => text,
        (true, Value::Table(_) | Value::Array(_)) => bail!("write a string or a number"),
        (true, other) => other.to_string(),
    };
    Ok(Some(format!("{long}={text}").into()))
}

fn in_terms_of_keys(command: &Command, error: &clap::Error) -> anyhow::Error {
    let rendered = error.to_string();
    let paragraph = rendered.trim_start_matches("error: ").split("\n\n").next().unwrap_or_default();
    let mut message = paragraph.split_whitespace().collect::<Vec<_>>().join(" ");
    for flag in command.get_arguments() {
        message = message.replace(&flag.to_string(), &key(flag).unwrap_or_default());
    }
    anyhow!(message.replace("argument", "key"))
}

#[cfg(test)]
mod tests {
    use super::*;

    const EXAMPLE: &str = include_str!("../../../../../deploy/server.toml");

    #[test]
    fn the_example_is_valid_and_shows_every_key() {
        parse(EXAMPLE, Path::new("/"), &[]).unwrap();
        for key in flags().get_arguments().filter_map(key) {
            let shows = |line: &str| line.trim_start_matches('#').starts_with(&format!("{key} = "));
            assert!(EXAMPLE.lines().any(shows), "add `#{key} = ..` to deploy/server.toml");
        }
    }

    #[test]
    fn flags_win_and_paths_start_from_the_file() {
        let text = format!("{}\nbenchmarks = true", EXAMPLE.replace("/var/lib/oncue", "data"));
        let (_, arguments) = parse(&text, Path::new("/srv"), &["--name=s7".into()]).unwrap();
        assert_eq!((&*arguments.name, &*arguments.data_dir), ("s7", Path::new("/srv/data")));
        assert!(arguments.benchmarks);
    }

    #[test]
    fn mistakes_name_their_key() {
        let mistakes = [
            (format!("{EXAMPLE}\nmut = 1500"), "no key mut; use one of"),
            (format!("{EXAMPLE}\nmtu = 'big'"), "invalid value 'big' for 'mtu'"),
            (format!("{EXAMPLE}\nbenchmarks = 1"), "benchmarks: write true or false"),
            (format!("{EXAMPLE}\npin = [0, 1]"), "cannot be used with"),
            (EXAMPLE.replace("\ndata_dir", "\n#"), "keys were not provided: data_dir"),
        ];
        for (text, advice) in mistakes {
            let message = format!("{:#}", parse(&text, Path::new("/"), &[]).err().unwrap());
            assert!(message.contains(advice), "{message}");
        }
    }
}
