//! A flush that is waited for awake must mean what any other does.

use super::*;
use crate::server::children::run_test;

fn make_image(images: &Folder) -> PathBuf {
    let image = images.path("image");
    File::create(&image).unwrap().set_len(96 << 20).unwrap();
    assert!(run(Command::new("mkfs.ext4").arg("-q").arg(&image)));
    image
}

fn write_polled(disk: &Disk, index: u64, data: &[u8]) {
    disk.spinner().allow(true);
    oncue_testing::wait_until("it has rested", || disk.spinner().is_willing());
    write(disk, index, data);
}

/// Nothing else flushes after each batch. One begins a new file, and one follows a rebuild.
#[test]
fn each_polled_flush_survives_a_power_cut() {
    if !alone(|| require(Need::LoopDevice)) {
        return;
    }
    let (images, folder) = (Folder::new(), Folder::new());
    let image = make_image(&images);
    let _mount = Mount::new(&image, folder.0.path());
    let disk = folder.open();
    for (index, bytes) in (1..).zip([10, 10, LOG_FILE_BYTES as usize, 10, 10]) {
        if index == 5 {
            disk.rebuild_log().unwrap();
        }
        write_polled(&disk, index, &vec![7; bytes]);
        let (copies, after_cut) = (Folder::new(), Folder::new());
        fs::copy(&image, copies.path("copy")).unwrap();
        let _mount = Mount::new(&copies.path("copy"), after_cut.0.path());
        let (found, mut last) = (after_cut.open(), 0);
        found.log.replay(SHARD, |entry| last = entry.index).unwrap();
        assert_eq!((last, found.log_was_damaged), (index, false));
    }
    assert!(fs::read_to_string("/proc/self/maps").unwrap().contains("[aio]"));
}

#[test]
fn a_polled_flush_that_fails_ends_the_process() {
    if let Some(images) = std::env::var_os("IMAGES").map(PathBuf::from) {
        let folder = Folder(tempfile::tempdir_in(images.join("mount")).unwrap());
        let disk = folder.open();
        write_polled(&disk, 1, b"saved");
        let fail = r#"truncate -s 0 "$0" && losetup -c "$(losetup -nO NAME -j "$0")""#;
        assert!(run(Command::new("sh").args(["-c", fail]).arg(images.join("image"))));
        return write_polled(&disk, 2, b"lost");
    }
    if !alone(|| require(Need::LoopDevice)) {
        return;
    }
    let images = Folder::new();
    let (image, point) = (make_image(&images), images.path("mount"));
    fs::create_dir(&point).unwrap();
    let _mount = Mount::new(&image, &point);
    let variable = ("IMAGES", images.0.path().to_str().unwrap());
    assert_eq!(run_test("a_polled_flush_that_fails", variable).code(), Some(1));
}
