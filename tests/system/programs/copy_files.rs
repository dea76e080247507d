//! Reads, copies and changes the files of the working directory with Rust's standard library.
use std::fs::{self, File, OpenOptions};
use std::io::{self, Result};

fn main() -> Result<()> {
    let metadata = fs::metadata("data.bin")?;
    println!("{} {:?}", metadata.len(), metadata.modified()?);
    println!("{}", fs::copy("data.bin", "copy.bin")?);
    fs::rename("copy.bin", "tree/copy.bin")?;

    let mut log = OpenOptions::new().append(true).open("tree/first.bin")?;
    println!("{}", io::copy(&mut File::open("database.db")?, &mut log)?);
    log.sync_all()?;
    println!("{}", io::copy(&mut File::open("text.txt")?, &mut io::stdout())?);

    let mut names = fs::read_dir("tree")?.map(|entry| Ok(entry?.file_name())).collect::<Result<Vec<_>>>()?;
    names.sort();
    println!("{:?}", names);
    fs::remove_dir_all("tree/nested")
}
