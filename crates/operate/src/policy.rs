//! Which workloads may call which, and the credentials that follow from that.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::Path;
use std::str::FromStr;

use oncue::{Access, Error, Secret};
use ring::hkdf::{HKDF_SHA256, Salt};

const NAME_BYTES_MAX: usize = 63;

/// For each service of each workload, the workloads that may read, write and administer it.
///
/// ```
/// let policy: oncue_operate::Policy = r#"
///     store."*".admin = ["store", "operator"]
///     store.profiles = { read = ["leaf"], write = ["frontend"] }
/// "#.parse()?;
/// # Ok::<(), oncue::Error>(())
/// ```
#[derive(Clone, Debug)]
pub struct Policy {
    pairs: BTreeMap<Pair, Vec<(String, Access)>>,
    /// By workload, those that it has tables for.
    services: BTreeMap<String, Vec<String>>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Pair {
    caller: String,
    server: String,
}

impl FromStr for Policy {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        type ByName<T> = BTreeMap<String, T>;
        let workloads: ByName<ByName<BTreeMap<Access, Vec<String>>>> = toml::from_str(text)
            .map_err(|error| {
                let form = "give tables like [WORKLOAD.SERVICE], with lists read, write and admin";
                let error = oncue_files::explain_toml(text, error);
                Error::Invalid(format!("cannot read the policy; {form}: {error}"))
            })?;
        let mut pairs = BTreeMap::<_, Vec<_>>::new();
        let services =
            workloads.iter().map(|(name, it)| (name.clone(), it.keys().cloned().collect()));
        let services = services.collect();
        for (server, services) in workloads {
            for (service, lists) in services {
                if service.is_empty() || service.contains(char::is_whitespace) {
                    let advice = "give a name without spaces, or \"*\" for all";
                    return Err(Error::Invalid(format!("{service:?} is no service; {advice}")));
                }
                for (access, callers) in lists {
                    for caller in callers {
                        let pair = Pair { caller: checked(&caller)?, server: checked(&server)? };
                        pairs.entry(pair).or_default().push((service.clone(), access));
                    }
                }
            }
        }
        // It would empty every credential, and is more likely a file that was cut or mistaken.
        if pairs.is_empty() {
            let advice = "list at least one in a table like [WORKLOAD.SERVICE]";
            return Err(Error::Invalid(format!("the policy lets no workload call any; {advice}")));
        }
        Ok(Self { pairs, services })
    }
}

/// A workload's name is also that of its file.
fn checked(name: &str) -> Result<String, Error> {
    let is_plain = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_');
    if (1..=NAME_BYTES_MAX).contains(&name.len()) && name.bytes().all(is_plain) {
        return Ok(name.into());
    }
    let advice = format!("use 1 to {NAME_BYTES_MAX} lower-case letters, digits, `-` and `_`");
    Err(Error::Invalid(format!("{name:?} cannot name a workload; {advice}")))
}

impl Policy {
    /// Writes each workload's credential to `NAME.credential` in `folder`, and returns the names.
    /// One that is there and no longer in the policy is emptied of its keys. `authority` is a
    /// secret that no host has. The same secret and policy always give the same files.
    pub fn issue(&self, authority: &Secret, folder: &Path) -> Result<Vec<String>, Error> {
        let failed =
            |error| Error::Invalid(format!("cannot write in {}: {error}", folder.display()));
        let roots = authority.expose()?;
        let _folder = oncue_files::share_folder(folder).map_err(failed)?;
        let mut texts = BTreeMap::<String, String>::new();
        // A server whose last caller has been removed must get a new file too.
        for name in self.services.keys() {
            texts.insert(checked(name)?, String::new());
        }
        for file in folder.read_dir().map_err(failed)? {
            let name = file.map_err(failed)?.file_name();
            let name = name.to_str().and_then(|it| checked(it.strip_suffix(".credential")?).ok());
            texts.extend(name.map(|name| (name, String::new())));
        }
        for (pair @ Pair { caller, server }, rights) in &self.pairs {
            let keys = Vec::from_iter(roots.iter().map(|root| pair.key(root))).join(" ");
            let has_all = rights.iter().any(|(service, _)| service == "*");
            let served = self.services[server].iter().filter(|it| has_all || *it != "*");
            let served = Vec::from_iter(served.map(String::as_str)).join(" ");
            *texts.entry(caller.clone()).or_default() +=
                &format!("calls {server} {keys}\nserves {server} {served}\n");
            let text = texts.entry(server.clone()).or_default();
            *text += &format!("caller {caller} {keys}\n");
            for (service, access) in rights {
                *text += &format!("allow {caller} {service} {}\n", access.name());
            }
        }
        let fingerprints = authority.fingerprints().join(" ");
        for (name, text) in &mut texts {
            *text = format!("# An oncue credential.\nworkload {name} {fingerprints}\n{text}");
            Secret::check(text)?;
        }
        for (name, text) in &texts {
            let path = folder.join(name).with_extension("credential");
            oncue_files::replace_private(&path, |it| it.write_all(text.as_bytes()))
                .map_err(failed)?;
        }
        Ok(texts.into_keys().collect())
    }
}

impl Pair {
    /// A name has no space, so no two pairs give the same input.
    fn key(&self, root: &[u8]) -> String {
        let (mut key, names) = ([0; 32], [self.caller.as_bytes(), b" ", self.server.as_bytes()]);
        let root = Salt::new(HKDF_SHA256, b"oncue pair key 1").extract(root);
        let filled = root.expand(&names, HKDF_SHA256).and_then(|it| it.fill(&mut key));
        filled.expect("the key is as long as the hash");
        hex::encode(key)
    }
}
