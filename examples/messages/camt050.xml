<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.050.001.05">
  <LqdtyCdtTrf>
    <MsgHdr>
      <MsgId>EXAMPLE-0050</MsgId>
    </MsgHdr>
    <LqdtyCdtTrf>
      <LqdtyTrfId><EndToEndId>DEPOSIT-1</EndToEndId></LqdtyTrfId>
      <CdtrAcct><Id><Othr><Id>0-EUR</Id></Othr></Id></CdtrAcct>
      <TrfdAmt><AmtWthCcy Ccy="EUR">5000.00</AmtWthCcy></TrfdAmt>
      <DbtrAcct><Id><Othr><Id>RTGS-BKAAZZ00</Id></Othr></Id></DbtrAcct>
    </LqdtyCdtTrf>
  </LqdtyCdtTrf>
</Document>
