//! Mutual TLS 1.3 with raw Ed25519 public keys (RFC 7250), pinned to one peer.

use std::sync::Arc;

use rustls::client::AlwaysResolvesClientRawPublicKeys;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, ring};
use rustls::pki_types::{
    CertificateDer, PrivatePkcs8KeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime,
};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    SignatureScheme,
};
use vumara_protocol::{PublicKey, SigningKey};

/// The DER before the 32 key bytes of a PKCS #8 Ed25519 private key (RFC 8410).
const PRIVATE_KEY_PREFIX: [u8; 16] =
    *b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

fn encode_public_key(key: PublicKey) -> CertificateDer<'static> {
    rustls::sign::public_key_to_spki(&rustls::pki_types::alg_id::ED25519, key.0)
        .to_vec()
        .into()
}

/// Returns the configurations for dialing and accepting the holder of `peer_key`.
pub(super) fn create_tls_configs(
    signing_seed: [u8; 32],
    peer_key: PublicKey,
    protocol: &str,
) -> Result<(ClientConfig, ServerConfig), Error> {
    #[allow(
        deprecated,
        reason = "peer messages need no long-term secrecy, so no post-quantum key exchange"
    )]
    let provider = Arc::new(CryptoProvider {
        cipher_suites: vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
        ..ring::default_provider()
    });
    let private_key =
        PrivatePkcs8KeyDer::from([PRIVATE_KEY_PREFIX.as_slice(), &signing_seed].concat());
    let own_key = Arc::new(CertifiedKey::new(
        vec![encode_public_key(
            SigningKey::from_seed(signing_seed).public_key(),
        )],
        ring::sign::any_eddsa_type(&private_key)?,
    ));
    let verifier = Arc::new(PinnedKey {
        key: encode_public_key(peer_key),
        algorithms: provider.signature_verification_algorithms,
    });
    let mut server = ServerConfig::builder_with_provider(Arc::clone(&provider))
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(verifier.clone())
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(
            Arc::clone(&own_key),
        )));
    server.alpn_protocols = vec![protocol.into()];
    server.send_tls13_tickets = 0;
    let mut client = ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(verifier)
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(own_key)));
    client.alpn_protocols = vec![protocol.into()];
    client.resumption = rustls::client::Resumption::disabled();
    Ok((client, server))
}

#[derive(Debug)]
struct PinnedKey {
    key: CertificateDer<'static>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl PinnedKey {
    fn check_key(&self, key: &CertificateDer<'_>) -> Result<(), Error> {
        if self.key == *key {
            Ok(())
        } else {
            Err(CertificateError::UnknownIssuer.into())
        }
    }
}

/// The methods that the client and server verifier traits have in common.
macro_rules! implement_signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key = SubjectPublicKeyInfoDer::from(key.as_ref());
            rustls::crypto::verify_tls13_signature_with_raw_key(
                message,
                &key,
                signature,
                &self.algorithms,
            )
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for PinnedKey {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_key(key)
            .map(|()| ServerCertVerified::assertion())
    }

    implement_signature_checks!();
}

impl ClientCertVerifier for PinnedKey {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_key(key)
            .map(|()| ClientCertVerified::assertion())
    }

    implement_signature_checks!();
}
