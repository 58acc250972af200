//! A data directory that is moved while it is open.

use std::fs;

use pelham_storage::{Access, DiskFileSystem, FileSystem};

#[test]
fn files_stay_in_the_locked_directory_when_another_takes_its_path() {
    let parent = tempfile::tempdir().unwrap();
    let [path, moved] = ["data", "moved"].map(|name| parent.path().join(name));
    let file_system = DiskFileSystem::open(&path).unwrap();
    file_system.create_file("removed", Access::Buffered).unwrap();
    fs::rename(&path, &moved).unwrap();
    fs::create_dir(&path).unwrap();
    let names = ["created", "removed", "renamed"];
    names.iter().for_each(|name| fs::write(path.join(name), "foreign").unwrap());

    file_system.create_file("created", Access::Buffered).unwrap();
    file_system.rename_file("created", "renamed").unwrap();
    file_system.remove_file("removed").unwrap();

    assert_eq!(file_system.list_files().unwrap(), ["renamed"]);
    assert!(moved.join("renamed").exists());
    assert_eq!(names.map(|name| fs::read(path.join(name)).unwrap()), [b"foreign"; 3]);
}
