//! Who may read a file, and so the one that replaces it.

use std::collections::BTreeMap;
use std::fs::{self, File, Metadata, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;

use rustix::buffer::spare_capacity;
use rustix::fs::{XattrFlags, fremovexattr, fsetxattr, getxattr};
use rustix::io::Errno;

use crate::owners::refusal;

const ACCESS_LIST: &str = "system.posix_acl_access";
/// The kernel's limit.
const ATTRIBUTE_BYTES_MAX: usize = 64 << 10;

// A list is its version, and then a tag, rights and an id for each entry, sorted by tag and id.
const LIST_VERSION: u32 = 2;
const OWNER: u16 = 1;
const NAMED_USER: u16 = 2;
const OWN_GROUP: u16 = 4;
const NAMED_GROUP: u16 = 8;
const MASK: u16 = 16;
const OTHERS: u16 = 32;
const NO_ID: u32 = u32::MAX;
const READ: u32 = 4;
const WRITE: u32 = 2;

/// Which of the old file's readers the new one has.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Keep {
    All,
    /// Its owner, its group and those of its access list.
    Chosen,
    Owner,
}

pub(crate) struct Readers {
    status: Metadata,
    /// With one, the group's bits of the mode are its mask, and say nothing of the group.
    access_list: Option<Vec<u8>>,
}

impl Readers {
    pub(crate) fn of(path: &Path) -> io::Result<Self> {
        let (status, mut list) = (fs::metadata(path)?, Vec::with_capacity(ATTRIBUTE_BYTES_MAX));
        let has_list = was_there(getxattr(path, ACCESS_LIST, spare_capacity(&mut list)))?;
        Ok(Self { status, access_list: has_list.then_some(list) })
    }

    /// `draft` is empty, and has mode 600.
    pub(crate) fn pass_to(&self, draft: &File, keep: Keep) -> io::Result<()> {
        let (owner, group) = (self.status.uid(), self.status.gid());
        // Only root can give a file away, or to a group that it is not in.
        let lost_owner = fchown(draft, Some(owner), None).is_err().then_some(owner);
        let lost_group = fchown(draft, None, Some(group)).is_err().then_some(group);
        let mut readers = self.status.mode() & 0o044;
        match keep {
            Keep::Owner => return Ok(()),
            Keep::Chosen if lost_group.is_some() && readers & 0o040 != 0 => {
                return Err(refusal(format!(
                    "its readers would be shut out; run this as root, or in group {group}"
                )));
            }
            Keep::Chosen => readers &= 0o040,
            Keep::All => {}
        }
        let lost_owner = lost_owner.filter(|&owner| owner != 0);
        let is_public = readers == 0o044 && self.access_list.is_none();
        if !is_public && lost_owner.or(lost_group.filter(|_| readers != 0)).is_some() {
            let list = self.list_naming(readers, lost_owner, lost_group);
            match fsetxattr(draft, ACCESS_LIST, &list, XattrFlags::empty()) {
                // The file system has no lists, or this namespace has no number for that user.
                Err(Errno::NOTSUP | Errno::INVAL) if lost_group.is_some() => readers &= 0o004,
                Err(Errno::NOTSUP | Errno::INVAL) => {}
                result => return Ok(result?),
            }
        } else if let Some(list) = &self.access_list {
            fsetxattr(draft, ACCESS_LIST, list, XattrFlags::empty())?;
            return draft.set_permissions(Permissions::from_mode(0o600 | readers));
        }
        if self.access_list.is_some() {
            readers &= 0o004;
        } else if readers & 0o040 != 0 {
            // The folder may have given it a list, which the group's bits would bring into force.
            was_there(fremovexattr(draft, ACCESS_LIST))?;
        }
        // Some file systems have no modes.
        let _ = draft.set_permissions(Permissions::from_mode(0o600 | readers));
        Ok(())
    }

    /// The access list by which a former owner or group still reads, and the new group gains
    /// nothing.
    fn list_naming(&self, readers: u32, owner: Option<u32>, group: Option<u32>) -> Vec<u8> {
        let (mask, others) = (readers >> 3, readers & READ);
        let mut rights = BTreeMap::from([((OWN_GROUP, NO_ID), mask)]);
        let saved = self.access_list.as_deref().and_then(|it| it.get(4..)).unwrap_or_default();
        for entry in saved.as_chunks().0.iter().map(|&it| u64::from_le_bytes(it)) {
            rights.insert((entry as u16, (entry >> 32) as u32), (entry >> 16) as u32 & mask);
        }
        if let Some(group) = group {
            let had = rights.insert((OWN_GROUP, NO_ID), others).unwrap_or(0);
            *rights.entry((NAMED_GROUP, group)).or_default() |= had;
        }
        rights.extend(owner.map(|owner| ((NAMED_USER, owner), READ)));
        let fixed = [(OWNER, READ | WRITE), (MASK, READ), (OTHERS, others)];
        rights.extend(fixed.map(|(tag, right)| ((tag, NO_ID), right)));
        let words = rights.into_iter().flat_map(|((tag, id), it)| [u32::from(tag) | it << 16, id]);
        [LIST_VERSION].into_iter().chain(words).flat_map(u32::to_le_bytes).collect()
    }
}

fn was_there<T>(result: Result<T, Errno>) -> io::Result<bool> {
    match result {
        Ok(_) => Ok(true),
        Err(Errno::NODATA | Errno::NOTSUP) => Ok(false),
        Err(error) => Err(error.into()),
    }
}
