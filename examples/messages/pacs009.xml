<?xml version="1.0" encoding="UTF-8"?>
<Envelope xmlns:p="urn:iso:std:iso:20022:tech:xsd:pacs.009.001.10">
  <p:Document>
    <p:FICdtTrf>
      <p:GrpHdr>
        <p:MsgId>EXAMPLE-0009</p:MsgId>
        <p:CreDtTm>2027-01-04T09:20:00Z</p:CreDtTm>
        <p:NbOfTxs>2</p:NbOfTxs>
        <p:CtrlSum>70900.25</p:CtrlSum>
        <p:SttlmInf><p:SttlmMtd>CLRG</p:SttlmMtd></p:SttlmInf>
      </p:GrpHdr>
      <p:CdtTrfTxInf>
        <p:PmtId><p:EndToEndId>TREASURY-1</p:EndToEndId><p:TxId>20270104-0001</p:TxId><p:UETR>5a1e7c90-6b3d-4c2b-9e61-7d0f42a8b301</p:UETR></p:PmtId>
        <p:IntrBkSttlmAmt Ccy="USD">900.25</p:IntrBkSttlmAmt>
        <p:Dbtr><p:FinInstnId><p:BICFI>BKAAZZ00</p:BICFI></p:FinInstnId></p:Dbtr>
        <p:Cdtr><p:FinInstnId><p:ClrSysMmbId><p:MmbId>900000002</p:MmbId></p:ClrSysMmbId></p:FinInstnId></p:Cdtr>
      </p:CdtTrfTxInf>
      <p:CdtTrfTxInf>
        <p:PmtId><p:EndToEndId>TREASURY-2</p:EndToEndId><p:TxId>20270104-0002</p:TxId><p:UETR>5a1e7c90-6b3d-4c2b-9e61-7d0f42a8b302</p:UETR></p:PmtId>
        <p:IntrBkSttlmAmt Ccy="JPY">70000</p:IntrBkSttlmAmt>
        <p:Dbtr><p:FinInstnId><p:BICFI>BKAAZZ00</p:BICFI></p:FinInstnId></p:Dbtr>
        <p:Cdtr><p:FinInstnId><p:BICFI>BKADZZ00</p:BICFI></p:FinInstnId></p:Cdtr>
      </p:CdtTrfTxInf>
    </p:FICdtTrf>
  </p:Document>
</Envelope>
