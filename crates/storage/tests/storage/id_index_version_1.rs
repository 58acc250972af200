//! An index in the format of release 0.1.0, with more pages than the golden files have.

use aes::cipher::{BlockEncrypt, KeyInit};
use pelham_faultfs::MemoryFileSystem;
use pelham_storage::{
    Access, FileSystem, IdIndex, IdIndexConfig, Job, PAGE_BYTES, Result, state_file,
};
use twox_hash::XxHash3_64;

const ID_COUNT: u64 = 1000;
const RUN_NAME: &str = "ids.00000000.run";

/// Writes one run that maps each of debtor 0's IDs below `ID_COUNT` to itself. The secret and the
/// salt are zero, and the filter matches every key.
fn write_version_1_index(file_system: &dyn FileSystem) {
    let encrypt_id = |id: u64| {
        let mut block = u128::from(id).to_le_bytes().into();
        aes::Aes128Enc::new(&[0; 16].into()).encrypt_block(&mut block);
        let key = u128::from_le_bytes(block.into());
        ((key >> 64) as u64, key as u64, id, 0_u16)
    };
    let mut entries = Vec::from_iter((0..ID_COUNT).map(encrypt_id));
    entries.sort_unstable();
    let fences = Vec::from_iter(entries.chunks(157).map(|page| (page[0].0 >> 32) as u32));
    let summary = encode_value(&(fences, vec![0_u16], vec![(0_u128, u128::MAX)]));
    let entry_pages = entries.chunks(157).map(|page| page.iter().flat_map(encode_value).collect());
    let file = file_system.create_file(RUN_NAME, Access::Direct).expect("create");
    for (index, mut page) in (0..).zip(entry_pages.chain([vec![0xff; 64], summary.clone()])) {
        page.resize(PAGE_BYTES - 8, 0);
        page.extend(XxHash3_64::oneshot_with_seed(index, &page).to_le_bytes());
        file.write_all_at(&page, index * PAGE_BYTES as u64).expect("write");
    }
    file.sync_data().expect("sync");
    let descriptor = (0_u64, 0_u64, None::<u8>, ID_COUNT, 1_u64, summary.len() as u64);
    let manifest = (0_u128, vec![descriptor], Vec::<u8>::new());
    state_file::write_value(file_system, "ids.manifest", 1, &manifest).expect("manifest");
}

fn encode_value(value: &impl borsh::BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("encode")
}

#[test]
fn old_run_is_read_in_place_and_merged_under_power_loss_at_every_operation() {
    let config = IdIndexConfig { memtable_capacity: 30, ..Default::default() };
    for operation_count in 0.. {
        let file_system = MemoryFileSystem::new(operation_count);
        write_version_1_index(&*file_system);
        file_system.fail_after_operations(Some(operation_count));
        let open_index = || IdIndex::open_with_config(file_system.clone(), "ids", config);
        let result = open_index().and_then(|(mut index, _)| {
            (ID_COUNT..ID_COUNT + 3).try_for_each(|id| -> Result<()> {
                for debtor in 0..20 {
                    assert!(index.insert_if_absent(debtor, id.into(), id)?);
                }
                index.checkpoint(Vec::new(), || Ok(()))?;
                index.take_job().map_or(Ok(()), Job::run)
            })
        });
        let has_old_run = file_system.open_file(RUN_NAME, Access::Direct).is_ok();
        file_system.fail_after_operations(None);
        file_system.lose_power(operation_count);
        let (index, _) = open_index().unwrap();
        for id in (0..ID_COUNT).chain(2 * ID_COUNT..3 * ID_COUNT) {
            assert_eq!(index.get(0, id.into()).unwrap(), (id < ID_COUNT).then_some(id));
        }
        if result.is_ok() {
            assert!(!has_old_run, "{RUN_NAME} was not merged");
            return;
        }
    }
}
