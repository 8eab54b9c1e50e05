//! Key files.

use std::fs;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;

use vumara_config::{
    ConfigError, ProvisioningKeys, ReplicaKeys, Visibility, create_file, read_device_keys,
    write_device_keys,
};
use vumara_protocol::{ClusterId, DeviceId, DeviceKeys, MacKey, MasterSecret};

const CLUSTER_ID: ClusterId = ClusterId([1; 16]);

#[test]
fn device_keys_are_read_back_also_with_a_bom_crlf_and_blank_lines() {
    let directory = tempfile::tempdir().unwrap();
    let secrets = std::array::from_fn(|index| MasterSecret(MacKey([index as u8; 16])));
    let expected: Vec<_> = (0..3)
        .map(|device| DeviceKeys::derive(&secrets, DeviceId(device), 2))
        .collect();
    let path = directory.path().join("trains.keys");
    create_file(&path, Visibility::Secret, |writer| {
        write_device_keys(writer, CLUSTER_ID, expected.clone())
    })
    .unwrap();
    assert_eq!(read_device_keys(&path, CLUSTER_ID).unwrap(), expected);

    fs::write(
        &path,
        format!(
            "\u{feff}{}",
            fs::read_to_string(&path).unwrap().replace('\n', "\r\n\r\n")
        ),
    )
    .unwrap();
    assert_eq!(read_device_keys(&path, CLUSTER_ID).unwrap(), expected);

    let error = read_device_keys(&path, ClusterId([2; 16]))
        .unwrap_err()
        .to_string();
    assert!(
        error.contains("trains.keys") && error.contains("cluster_id=0101"),
        "{error}"
    );

    fs::set_permissions(&path, fs::Permissions::from_mode(0o644)).unwrap();
    assert!(
        read_device_keys(&path, CLUSTER_ID)
            .unwrap_err()
            .message
            .contains("mode=0644")
    );
    assert!(create_file(&path, Visibility::Secret, |_| Ok(())).is_err());
}

#[test]
fn an_error_in_a_secret_file_names_the_field_but_not_the_value() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("replica.key");
    let text = "format_version = 1\nsigning_seed = \"abcdef\"\nmaster_secret = \"00\"\n";
    create_file(&path, Visibility::Secret, |writer| {
        writer.write_all(text.as_bytes())
    })
    .unwrap();
    let message = ReplicaKeys::load(&path).err().unwrap().message;
    assert!(
        !message.contains("abcdef")
            && message.contains("line 3")
            && message.contains("master_secret"),
        "{message}"
    );
}

#[test]
fn an_error_does_not_quote_a_misplaced_key() {
    let key = "0123456789abcdef".repeat(2);
    let header = format!(r#"{{"format_version":1,"cluster_id":"{CLUSTER_ID}"}}"#);
    let file = tempfile::NamedTempFile::new().unwrap();
    let read_devices = || read_device_keys(file.path(), CLUSTER_ID).unwrap_err();
    let read_provisioning = || ProvisioningKeys::load(file.path(), CLUSTER_ID).unwrap_err();
    let cases: [(String, &dyn Fn() -> ConfigError); 4] = [
        (format!("master_secrets = '{key}'"), &read_provisioning),
        (format!("{key} = 1"), &read_provisioning),
        (format!(r#""{key}""#), &read_devices),
        (format!(r#"{header}{{"keys":"{key}"}}"#), &read_devices),
    ];
    for (text, read_file) in cases {
        fs::write(&file, text).unwrap();
        let message = read_file().message;
        assert!(
            message.contains("<redacted>") && !message.contains("0123"),
            "{message}"
        );
    }
}

#[test]
fn reader_takes_all_sections_of_its_cluster() {
    let provisioning = ProvisioningKeys::new(
        CLUSTER_ID,
        [MasterSecret(MacKey([3; 16])); 7],
        MasterSecret(MacKey([4; 16])),
    );
    let mut file = tempfile::NamedTempFile::new().unwrap();
    for (cluster_number, device) in [(7, 0), (8, 1), (7, 2)] {
        let keys = provisioning.derive_keys(DeviceId(device), 0);
        write_device_keys(&mut file, ClusterId([cluster_number; 16]), [keys]).unwrap();
    }
    let list_devices = |cluster_number| {
        let keys = read_device_keys(file.path(), ClusterId([cluster_number; 16]));
        keys.map(|keys| Vec::from_iter(keys.iter().map(|it| it.device.0)))
    };
    assert_eq!(list_devices(7).unwrap(), [0, 2]);
    assert_eq!(list_devices(8).unwrap(), [1]);
    assert!(
        list_devices(9)
            .unwrap_err()
            .message
            .contains("is another cluster's")
    );
}
