// Reads, copies and changes the files of the working directory with Node's standard library.
const { createHash } = require("node:crypto");
const fs = require("node:fs");
const { pipeline } = require("node:stream/promises");

async function main() {
  const status = fs.statSync("data.bin");
  console.log(status.size, status.mtimeMs, status.mode);
  fs.copyFileSync("data.bin", "copy.bin");
  await pipeline(fs.createReadStream("text.txt"), fs.createWriteStream("copy.txt"));
  await fs.promises.appendFile("copy.txt", await fs.promises.readFile("database.db"));
  console.log(createHash("sha256").update(fs.readFileSync("copy.txt")).digest("hex"));
  fs.cpSync("tree/nested", "nested", { recursive: true });
  fs.renameSync("copy.bin", "tree/first.bin");
  fs.rmSync("tree/nested", { recursive: true });
  console.log(fs.readdirSync("tree").sort());
}

main();
